"""What users do. A move yields calls, and sees the catalog as each has left it."""

import contextlib

from stateful.declared.rules import DIMS, Group, ancestors, last, parent

CALLS = 30  # In a sequence.
MOST_ARRAYS = 30
MOVES = {}
THEME_FACTOR = 6

MEMBERS = ["m0", "m1", "m2", "control"]
PATTERNS = [("m*",), ("m*",), ("m*", "control"), ("m?",), ("m[0-1]",), ("*",), ("m0", "m1")]
PATTERNS += [("m*/nest", "m*"), ("nest",), ()]
INPUTS = ["normals", "inputs", "obs"]
VARIABLES = ["sst", "ice", "wind"]
CYCLES = {  # Oldest first. Not all are in the order of their text.
    "%Y-%m-%d": ["2026-12-30", "2026-12-31", "2027-01-01", "2027-01-02", "2027-01-10"],
    "%Y%m%d%H": ["2026123112", "2026123118", "2027010100", "2027010106", "2027010200"],
    "%d.%m.%Y": ["30.11.2026", "31.12.2026", "01.01.2027", "02.01.2027", "01.02.2027"],
    "run%n": ["run0", "run8", "run9", "run10", "run100"],
}
NO_CYCLES = ["1991-2020", "2026-12-01-normals", "2026-1-5", "run1b", "20261231", ".2026-12-29"]


def move(weight, *themes):
    def register(function):
        MOVES[function] = weight, themes
        return function

    return register


class Draws:
    """Chooses among what the world holds, mostly near what was last worked on."""

    def __init__(self, world, random):
        self.world, self.random, self.near = world, random, world.root
        self.choice, self.randint = random.choice, random.randint
        self.usual_dim = random.choice(["time", "time", "time", "step"])

    @property
    def catalog(self):
        return self.world.catalog

    def chance(self, share):
        return self.random.random() < share

    def among(self, paths):
        """Ends the move if there is none."""
        if not (paths := sorted(set(paths) - {self.world.root})):
            raise NothingToDo
        near = [path for path in paths if path.startswith(parent(self.near) + "/")]
        self.near = self.choice(near if near and self.chance(0.6) else paths)
        return self.near

    def group(self, wanted=lambda group: True):
        return self.among(path for path, group in self.catalog.groups.items() if wanted(group))

    def variable(self):
        return self.among(path for path, array in self.catalog.arrays.items() if not array.is_label)

    def run(self):
        """Mostly a group that holds a run."""
        return self.catalog.holder(self.variable()) if self.chance(0.8) else self.group()

    def target(self):
        return self.variable() if self.chance(0.3) else self.run()

    def dim(self):
        return self.usual_dim if self.chance(0.9) else self.choice(DIMS)

    def top(self, name):
        return f"{self.world.root}/{name}"

    def covered(self, path):
        catalog = self.catalog
        paths = catalog.cover(path, catalog.dim(path)) if path in catalog.groups else [path]
        return [catalog.arrays[one] for one in sorted(paths) if one in catalog.arrays]

    def length(self, path):
        return min((array.length for array in self.covered(path)), default=0)

    def shared_length(self, group, dim):
        """That which a newcomer needs, as a rule."""
        holder = self.catalog.holder_for(group, dim)
        lengths = [self.catalog.arrays[path].length for path in self.catalog.run(holder, dim)]
        return lengths[0] if lengths and self.chance(0.85) else self.randint(0, 4)

    def name_in(self, group):
        """One that suits what the group has declared."""
        declared = self.catalog.groups[group]
        if declared.cycles and self.chance(0.8):
            return f"{group}/{self.choice(CYCLES[declared.cycles.form])}"
        return f"{group}/{self.choice([*MEMBERS, *MEMBERS, *INPUTS, 'nest', '.new'])}"


class NothingToDo(Exception):
    pass


def _make(draw, path, dim=None, coordinate=True, length=0):
    """By hand, or in one commit."""
    dim = dim or draw.dim()
    edits = [] if path in draw.catalog else [("create_group", path, None if dim == "time" else dim)]
    names = [dim] * coordinate + VARIABLES[: draw.choice([1, 1, 2])]
    edits += [("create_array", f"{path}/{name}", dim, length) for name in names]
    yield from edits if draw.chance(0.1) else [("edit", *edits)]


def _advance(draw, path, count):
    """A model's next steps. After a restart, or where there is room, it publishes by index."""
    variables = [array for array in draw.covered(path) if not array.is_label]
    step = min((array.published.bit_length() for array in variables if not array.late), default=0)
    if step < draw.length(path) and any(array.withdrawn or draw.chance(0.5) for array in variables):
        for one in range(step, min(step + count, draw.length(path))):
            yield "publish", path, one
    elif count:
        yield "append", path, count, draw.chance(0.3)


def _start(draw, path, steps, dim=None):
    if path not in draw.catalog:
        yield from _make(draw, path, dim, coordinate=draw.chance(0.9))
    yield from _advance(draw, path, steps)


@move(2, "runs")
def start_run(draw):
    yield from _start(draw, path := draw.top(draw.choice(["ocean", "waves"])), draw.randint(0, 4))
    if draw.chance(0.5):
        yield "retain", path, draw.randint(1, 3)


@move(1, "ensembles")
def start_ensemble(draw):
    path, dim = draw.top("ensemble"), draw.dim()
    calls = [("set_members", path, *draw.choice(PATTERNS[:4]))] * draw.chance(0.9)
    if path not in draw.catalog:
        yield "create_group", path
    if draw.chance(0.5) and calls:
        yield calls.pop()
    for name in MEMBERS[: draw.randint(1, 3)]:
        yield from _start(draw, f"{path}/{name}", draw.randint(0, 4), dim)
    yield from calls
    if draw.chance(0.8):
        yield "retain", path, draw.randint(1, 3)


def _declare_cycles(draw, path, form):
    members, count = draw.choice([((), None)] * 4 + [(("m*",), 2), (("m*",), 1), (("m0",), None)])
    count = None if draw.chance(0.05) else count
    return "set_cycles", path, form, draw.choice([1, 2, 2, 3, None]), members, count


@move(1, "cycles")
def start_forecast(draw):
    if (path := draw.top("forecast")) not in draw.catalog:
        yield "create_group", path
        yield _declare_cycles(draw, path, draw.choice(list(CYCLES)))
        yield "retain_cycles", path, draw.choice([1, 1, 2])
    yield from run_cycle(draw)


def _forecast(draw, cycle, rule, crashes):
    runs = [f"{cycle}/{name}" for name in MEMBERS[: draw.choice([rule.count] * 4 + [1, 3])]]
    runs = runs if rule.members else [cycle]
    crashed = draw.choice(runs) if crashes and runs else None
    for path in runs:
        yield from _start(draw, path, (rule.steps or 2) - (path == crashed), draw.usual_dim)
    if not rule.steps and not crashes:
        yield "finish", cycle


@move(3, "cycles")
def run_cycle(draw):
    """Mostly the next one. It may store its inputs first, crash, or be back-filled."""
    rule = draw.catalog.groups[path := draw.group(lambda group: group.cycles)].cycles
    names = [f"{path}/{name}" for name in CYCLES[rule.form]]
    following = max((i + 1 for i, name in enumerate(names) if name in draw.catalog), default=1)
    is_next = following < len(names) and draw.chance(0.75)
    draw.near = cycle = names[following] if is_next else draw.choice(names)
    if draw.chance(0.15):
        made = f"{path}/.new"
        yield from _forecast(draw, made, rule, draw.chance(0.3))
        yield "edit", *[("delete", cycle)] * (cycle in draw.catalog), ("rename", made, cycle)
        return
    if draw.chance(0.25):
        yield from _start(draw, f"{cycle}/{draw.choice(INPUTS)}", draw.randint(1, 4), "time")
        if draw.chance(0.4):
            return
        if not rule.members and draw.usual_dim != "time":
            yield "set_steps", cycle, draw.usual_dim
        if not rule.members:
            yield from _make(draw, cycle, draw.usual_dim)
    yield from _forecast(draw, cycle, rule, draw.chance(0.3))


@move(1, "cycles")
def add_what_is_no_cycle(draw):
    path = draw.group(lambda group: group.cycles)
    yield from _start(draw, f"{path}/{draw.choice(NO_CYCLES)}", 3)


@move(0.3, "cycles")
def add_array_as_cycle(draw):
    rule = draw.catalog.groups[path := draw.group(lambda group: group.cycles)].cycles
    name = f"{path}/{draw.choice(CYCLES[rule.form])}"
    yield "create_array", name, "time", draw.shared_length(path, "time")
    for step in range(draw.randint(0, draw.length(name))):
        yield "publish", name, step


@move(1, "cycles")
def change_cycles(draw):
    path = draw.group(lambda group: group.cycles or draw.chance(0.15))
    rule = draw.catalog.groups[path].cycles
    form = rule.form if rule and draw.chance(0.8) else draw.choice(list(CYCLES))
    yield draw.choice(
        [_declare_cycles(draw, path, form), ("retain_cycles", path, draw.choice([1, 2, 3, None]))]
        * 5
        + [("set_cycles", path, None, None, (), None)]
    )


@move(1, "cycles")
def finish(draw):
    catalog = draw.catalog
    yield "finish", draw.among(p for p in catalog.groups if catalog.rule_of(p) or draw.chance(0.1))


@move(2, "ensembles")
def add_member(draw):
    """It comes late, and lags."""
    catalog = draw.catalog
    path = draw.among(p for p, g in catalog.groups.items() if g.members or catalog.members(p))
    yield from _start(draw, f"{path}/{draw.choice([*MEMBERS, '.new'])}", draw.randint(0, 3))


@move(1, "ensembles")
def set_members(draw):
    path = parent(draw.run()) if draw.chance(0.7) else draw.group()
    yield "set_members", draw.among([path]), *draw.choice(PATTERNS)


@move(2, "inputs")
def add_input(draw):
    """A climatology, forcing or observations, with times of their own."""
    path = f"{draw.group()}/{draw.choice(INPUTS)}"
    yield from _start(draw, path, draw.choice([1, 2, 4, 6]), "time")


@move(2, "nests")
def add_nest(draw):
    group, dim = draw.run(), draw.dim()
    path = f"{group}/{draw.choice(['nest', 'nest', 'nest/nest', '.new'])}"
    yield from _make(draw, path, dim, draw.chance(0.3), draw.shared_length(group, dim))


@move(1, "nests")
def add_coordinate(draw):
    group, dim = draw.group(), draw.dim()
    yield "create_array", f"{group}/{dim}", dim, draw.shared_length(group, dim)


@move(2, "variables")
def add_variable(draw):
    group, dim = draw.run() if draw.chance(0.7) else draw.group(), draw.dim()
    name = draw.choice([*VARIABLES[1:], *VARIABLES[1:], ".copy"])
    yield "create_array", f"{group}/{name}", dim, draw.shared_length(group, dim)


@move(1, "variables")
def replace_variable(draw):
    """As an append does that needs a wider type."""
    array = draw.catalog.arrays[path := draw.variable()]
    if draw.chance(0.4):
        yield "edit", ("delete", path), ("create_array", path, array.dim, array.length)
    elif (copy := f"{parent(path)}/.copy") != path:
        yield "create_array", copy, array.dim, array.length
        yield "edit", ("delete", path), ("rename", copy, path)
    if array.published:
        yield "publish", path, array.published.bit_length() - 1


@move(2, "variables")
def run_ahead(draw):
    """One variable is written and published by itself."""
    array = draw.catalog.arrays[path := draw.variable()]
    step = array.published.bit_length() if draw.chance(0.8) else draw.randint(0, array.length)
    if step >= array.length:
        yield "resize", draw.catalog.holder(path), step + draw.randint(1, 3)
    yield draw.choice(["write", "publish", "publish"]), path, step


@move(12)
def advance(draw):
    yield from _advance(draw, draw.run(), draw.choice([1, 1, 2, 3]))


@move(1, "ensembles")
def advance_all(draw):
    path = draw.among(p for p in draw.catalog.groups if draw.catalog.members(p))
    if draw.chance(0.3):
        yield "resize", path, max((array.length for array in draw.covered(path)), default=0) + 1
    yield from _advance(draw, path, draw.randint(1, 2))


@move(1)
def publish(draw):
    yield "publish", (path := draw.target()), draw.randint(0, draw.length(path))


@move(2, "restarts")
def restart(draw):
    yield "unpublish", (path := draw.target()), max(draw.length(path) - draw.randint(0, 3), 0)


@move(3, "runs", "variables")
def retain(draw):
    yield "retain", draw.target(), draw.choice([1, 2, 2, 3, None, None])


@move(0.7)
def drop(draw):
    stop = draw.randint(1, max(draw.length(path := draw.target()), 1))
    yield "drop", path, draw.randint(0, stop - 1), stop


@move(0.3)
def set_steps(draw):
    yield "set_steps", draw.group(), draw.choice(DIMS)


@move(2)
def latest(draw):
    yield "latest", draw.among(ancestors(draw.variable()))


@move(2, "names")
def rename_group(draw):
    path = draw.group()
    near = parent(path) if draw.chance(0.5) else draw.group()
    yield "rename", path, draw.name_in(parent(path) if near == path else near)


@move(1, "names", "variables")
def rename_array(draw):
    path = draw.among(draw.catalog.arrays)
    name = last(path) if last(path) in DIMS else draw.choice([*VARIABLES, ".copy"])
    group = parent(path) if name != last(path) and draw.chance(0.5) else draw.group()
    yield "rename", path, f"{group}/{name}"


@move(1.5, "names")
def delete(draw):
    yield "delete", draw.among(draw.catalog.arrays) if draw.chance(0.5) else draw.group()


@move(0.4, "restores")
def restore(draw):
    """It is slow, since it runs a command. It takes groups that have their own labels."""
    if library := draw.world.library:
        paths = [parent(path) for path, array in library.arrays.items() if array.is_label]
        old = draw.choice(paths)
        old = parent(old) if draw.chance(0.2) else old
        into = draw.group(lambda group: group.cycles or group.window or draw.chance(0.3))
        yield "restore", old, draw.name_in(into)
        if draw.catalog.groups.get(into, Group()).cycles:
            yield from run_cycle(draw)


THEMES = sorted({theme for _, themes in MOVES.values() for theme in themes})
STARTS = {"runs": start_run, "ensembles": start_ensemble, "cycles": start_forecast}


def calls(world, random):
    """Without end. A sequence has one kind of dataset in the main, and two more themes."""
    draw, kind = Draws(world, random), random.choice([*STARTS, "cycles"])
    chosen = {kind, *random.sample([theme for theme in THEMES if theme not in STARTS], 2)}
    weights = [w * (THEME_FACTOR if chosen & set(themes) else 1) for w, themes in MOVES.values()]
    chosen_move = STARTS[kind]
    while True:
        with contextlib.suppress(NothingToDo):
            yield from (delete if len(world.catalog.arrays) > MOST_ARRAYS else chosen_move)(draw)
        [chosen_move] = random.choices(list(MOVES), weights)
