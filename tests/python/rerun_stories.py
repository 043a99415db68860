"""Draws stories of restarts, plays them on a cluster, and judges them by rerun_model.py."""

import contextlib
import copy
import dataclasses
from random import Random

import numpy as np
import xarray as xr
from rerun_model import FORCED, FORCING, STEPS, WHOLE, WIDTH, BrokenRuleError, PlainRun

import upwell
from upwell import _native

HOURS = {"units": "hours since 2027-01-06"}
NEST = "nest/ice"  # In a member with a time of its own, and two steps for each of the run's.
WAYS = ("index", "transaction", "ticket", "ranks")
REFUSALS = (upwell.InvalidArgument, upwell.Dropped)


@dataclasses.dataclass
class Layout:
    leaders: dict[str, str]  # The model's variables, with the order of each.
    late: dict[str, str]
    forcing: str | None = None  # Its order.
    window: int | None = None
    has_neighbour: bool = False  # Whether it is one of two members of an ensemble.
    shares_time: bool = False  # With its neighbour.


def draw_layout(random):
    def order():
        return random.choice(["time", "time", "x"])

    leaders = {"sst": "time", random.choice(["wind", "wind", "ocean/wind"]): order()}
    layout = Layout(leaders, {random.choice(["k", "k", "ocean/k"]): order()})
    layout.forcing = order() if random.random() < 0.25 else None
    layout.has_neighbour = random.random() < 0.2
    if random.random() < 0.2:
        leaders[NEST] = "time"
    elif random.random() < 0.3 and "x" not in [*leaders.values(), *layout.late.values()]:
        layout.window, layout.forcing = random.choice([2, 3]), None
    return layout


def draw_story(seed, restores=False):
    random = Random(seed)
    layout = draw_layout(random)
    (late,) = layout.late
    moves = [("make",), ("write", late, 2, WHOLE, "index")] * (random.random() < 0.6)
    for _ in range(18):
        step, tile = random.choice([1, 2, 2, 2, 3, 3]), random.choice([(0, 2), (2, 4), WHOLE])
        path, way = random.choice([*layout.leaders, late]), random.choice(WAYS)
        weights = {
            ("unpublish", step): 4,
            ("write", path, step, tile, way): 8,
            ("rewrite", step, tile, way): 3,
            ("publish", step): 4,
            ("append", step): 1,
            ("resize", step): 1,
            ("make",): 1,
            ("keep", step): 1,
            ("prepare", path, step, tile): 1,
            ("commit",): 1.5,
            ("undelete",): 0.5,
            ("revert",): 0.5,
            ("restore",): restores,
        }
        moves += random.choices([*weights], [*weights.values()])
    return layout, moves


def draw_wider_story(seed):
    """With more kinds of run, and with moves that take several calls."""
    layout, moves = draw_story(seed)
    random = Random(f"wider {seed}")
    kind = random.choice(["plain", "plain", "across", "shared"])
    if kind == "across" and not layout.window and NEST not in layout.leaders:
        layout.leaders = dict.fromkeys(layout.leaders, "x")
        layout.forcing = layout.forcing and "x"
    elif kind == "shared" and not layout.window and NEST not in layout.leaders:
        layout.has_neighbour = layout.shares_time = True
    for _ in range(4):
        step, way = random.choice([1, 2, 2, 3]), random.choice(WAYS)
        tile = random.choice([(0, 2), (2, 4), WHOLE])
        ranks = [
            move
            for rank, own in [(1, (0, 2)), (2, random.choice([(0, 2), (2, 4), (2, 4)]))]
            for move in [
                ("unpublish_as", rank, step),
                ("rewrite", step, own, way),
                ("publish", step),
            ]
        ]
        choices = [
            [("write_late_first", step, tile, way)],
            [("unpublish", step), ("write_late_first", step, tile, way), ("publish", step)],
            [("unpublish_amid", random.choice(["make", "unmake"]), step)],
            ranks,
        ]
        at = random.randrange(len(moves) + 1)
        moves[at:at] = random.choice(choices)
    return layout, moves


def indices(path, step):
    return slice(max(2 * step - 1, 0), 2 * step + 1) if path == NEST else slice(step, step + 1)


def create_run(parent, name, variables, steps):
    run = parent.create_group(name)
    run.create_array("time", 0, "i8", dims="time", attrs=HOURS)
    for path, order in variables.items():
        run.create_array(path, (0, WIDTH), "f4", dims=("time", "x"), order=order)
    for hour in steps:
        run.append({"time": [hour]} | dict.fromkeys(variables, np.zeros((1, WIDTH))))
    return run


class Player:
    """`restore` puts a backup's copy in the place of a name, and is needed only for that move."""

    def __init__(self, store, name, layout, restore=None):
        self.store, self.name, self.layout, self.restore_name = store, name, layout, restore
        self.path = f"{name}/m0" if layout.has_neighbour else name
        self.plain = PlainRun([*layout.leaders], layout.window)
        self.ticket = self.moment = None

    @property
    def run(self):
        return self.store[self.path]

    def begin(self):
        layout, hours = self.layout, range(0, 6 * STEPS, 6)
        own = {path: order for path, order in layout.leaders.items() if path != NEST}
        if layout.shares_time:
            members = {f"m0/{path}": order for path, order in own.items()} | {"m1/sst": "time"}
            create_run(self.store, self.name, members, hours).set_members("m*")
            run = self.run
        else:
            run = create_run(self.store, self.path, own, hours)
        if NEST in layout.leaders:
            create_run(run, "nest", {"ice": "time"}, range(0, hours[-1] + 1, 3))
            run.set_members("nest")
        if layout.has_neighbour and not layout.shares_time:
            neighbour = create_run(self.store, f"{self.name}/m1", {"sst": "time"}, hours)
            self.store[self.name].set_members("m*")
            neighbour.create_array("k", (STEPS, WIDTH), "f4", dims=("time", "x"))[...] = 0
        if layout.forcing:
            self.create(FORCING, layout.forcing)[...] = FORCED
        for step in range(STEPS):
            for path in [*layout.leaders, *[FORCING] * bool(layout.forcing)]:
                self.plain.write(path, step, WHOLE, self.plain.value_for(path, step))
            self.plain.publish(step)
        if layout.window:
            run.retain(layout.window)

    def create(self, path, order):
        return self.run.create_array(path, (STEPS, WIDTH), "f4", dims=("time", "x"), order=order)

    def play(self, moves):
        for kind, *details in moves:
            getattr(self, kind)(*details)
            self.check_cells()
            self.check_published()

    @contextlib.contextmanager
    def refusable(self, is_allowed):
        try:
            yield
        except REFUSALS as error:
            if is_allowed:
                raise BrokenRuleError("stall", error) from error

    def may_write(self, step):
        plain = self.plain
        return not plain.is_behind_window(step) and all(row[1] != step for row in plain.freed)

    def make(self):
        for path, order in self.layout.late.items():
            if path not in self.run:
                self.create(path, order)
                self.plain.rows |= {(path, step): {} for step in range(STEPS)}
                self.plain.freed |= {(path, step) for _, step in self.plain.freed}

    def unmake(self):
        for path in self.layout.late:
            if path in self.run:
                self.run.delete(path)
                self.plain.forget(path)
                self.ticket = None

    def unpublish(self, step):
        self.run.unpublish(step)
        self.note_restart(step)

    def unpublish_as(self, caller, step):
        """Other options give it a client of its own, as another process has."""
        upwell.connect(self.store.address, timeout=300 - caller)[self.path].unpublish(step)
        self.note_restart(step, caller)

    def unpublish_amid(self, move, step):
        """The move comes after the call has listed the run."""
        run, edits = self.run, _native.Transaction()
        run._steps(None).unpublish(step, edits, False)
        getattr(self, move)()
        run._session.writer().commit(edits)
        self.note_restart(step)

    def note_restart(self, step, caller=0):
        if self.layout.forcing:
            self.run[FORCING].unpublish(step, keep_cells=True)
        self.plain.unpublish(step, caller)

    def keep(self, step):
        """A correction of steps that are all published."""
        if self.plain.shown >= {*range(step, STEPS)}:
            self.run.unpublish(step, keep_cells=True)
            self.plain.withdraw(step)

    def derive(self, path, step):
        if path in self.layout.late:
            with contextlib.suppress(upwell.Dropped):
                self.run["sst"][step]
        return self.plain.value_for(path, step)

    def write(self, path, step, tile, way):
        if path in self.run:
            self.store_tile(path, step, tile, way, self.derive(path, step))

    def write_late_first(self, step, tile, way):
        (path,) = self.layout.late
        if path in self.run and self.may_take(step) and self.may_write(step):
            self.resize(step)
            self.store_tile(path, step, tile, way, self.plain.attempt[step])
            self.rewrite(step, tile, way)

    def store_tile(self, path, step, tile, way, value):
        array = self.run[path]
        box = indices(path, step), slice(*tile)
        with self.refusable(self.may_write(step)):
            if way == "index":
                array[box] = value
            elif way == "ranks":
                with self.store.collective() as steps, steps.part() as part:
                    part.write(array, box, value)
            else:
                with self.store.prepare() if way == "ticket" else self.store.transaction() as part:
                    part.write(array, box, value)
                if way == "ticket":
                    self.store.commit([part.ticket])
            self.plain.write(path, step, tile, value)
            self.plain.expire()

    def rewrite(self, step, tile, way):
        for path in self.layout.leaders:
            self.write(path, step, tile, way)

    def prepare(self, path, step, tile):
        if path in self.run and self.may_write(step):
            value = self.derive(path, step)
            with self.store.prepare() as part:
                part.write(self.run[path], (indices(path, step), slice(*tile)), value)
            self.ticket = part.ticket, self.plain.withdrawals[step], (path, step, tile, value)

    def commit(self):
        if not self.ticket:
            return
        (ticket, withdrawals, write), self.ticket = self.ticket, None
        path, step, _, value = write
        is_withdrawn = withdrawals != self.plain.withdrawals[step]
        is_current = value == self.plain.value_for(path, step)
        if not is_withdrawn and not is_current and path in self.layout.leaders:
            return  # The restart that it was prepared for has been undone.
        with self.refusable(is_current and not is_withdrawn and self.may_write(step)):
            self.store.commit([ticket])
            if is_withdrawn:
                raise BrokenRuleError("ticket", f"{write} was taken")
            self.plain.write(*write)
            self.plain.expire()

    def publish(self, step):
        with self.refusable(self.plain.may_publish(step)):
            self.run.publish(step)
            self.plain.publish(step)

    def may_take(self, step):
        has_own_times = NEST not in self.layout.leaders and not self.layout.shares_time
        # If the steps order no variable, only their times are withdrawn, and so are taken once.
        is_taken = step in self.plain.taken and "time" not in self.layout.leaders.values()
        return has_own_times and step not in self.plain.shown and not is_taken

    def append(self, step):
        if not self.may_take(step):
            return
        value = self.plain.attempt[step]
        with self.refusable(self.may_write(step)):
            cells = dict.fromkeys(self.layout.leaders, np.full((1, WIDTH), value))
            self.run.append({"time": [6 * step]} | cells)
            for path in cells:
                self.plain.write(path, step, WHOLE, value)
            self.plain.publish(step)

    def resize(self, step):
        """Takes the withdrawn step by its time, which changes nothing."""
        if self.may_take(step):
            with self.refusable(self.may_write(step)):
                self.run.resize(time={"time": [6 * step]})
                self.plain.taken.add(step)

    def undelete(self):
        """A delete is sure to have a moment of its own."""
        self.store.delete(self.name)
        self.moment = self.store.history(self.name)[0], copy.deepcopy(self.plain)
        self.revert()

    def revert(self):
        if self.moment:
            moment, plain = self.moment
            self.store.revert(self.name, at=moment)
            restarts, self.plain, self.ticket = self.plain.restarts, copy.deepcopy(plain), None
            self.plain.restarts = restarts

    def restore(self):
        self.restore_name(self.name)
        self.ticket = self.moment = None

    def check_cells(self):
        run = self.run
        for path, step in sorted(self.plain.rows):
            if owed := self.plain.owed((path, step)):
                try:
                    cells = run[path][indices(path, step)]
                except upwell.Dropped as error:
                    raise BrokenRuleError("loss", error) from error
                if (cells[:, [*owed]] != [*owed.values()]).any():
                    raise BrokenRuleError("loss", f"{path}[{step}] is {cells}, not {owed}")

    def published_rows(self, root):
        groups = xr.open_groups(root, engine="upwell", decode_times=False, published=True)
        rows = {}
        for place, group in groups.items():
            hours = (group if "time" in group.coords else groups["/"]).time.values
            for name, variable in group.data_vars.items():
                if variable.shape != (len(hours), WIDTH):
                    raise BrokenRuleError("hidden", f"{name} has the shape {variable.shape}")
                for hour, cells in zip(hours, variable.values, strict=True):
                    row = f"{place}/{name}".strip("/"), -(-int(hour) // 6)
                    rows.setdefault(row, []).append(cells)
        return {row: np.array(cells) for row, cells in rows.items()}

    def check_published(self):
        plain = self.plain
        if self.layout.shares_time:
            shared = self.published_rows(self.store[self.name]).items()
            rows = {(path[3:], step): cells for (path, step), cells in shared if path[:2] == "m0"}
        else:
            rows = self.published_rows(self.run)
        for (path, step), cells in rows.items():
            if step not in plain.shown:
                raise BrokenRuleError("mix", f"{path}[{step}] shows, but is not published")
            if {*cells[~np.isnan(cells)].tolist()} - {FORCED, plain.begun[step]}:
                raise BrokenRuleError("mix", f"{path}[{step}] is {cells} in {plain.begun[step]}")
        for row in plain.rows:
            is_due = row[1] in plain.shown and plain.is_clean(row) and self.may_write(row[1])
            if is_due and (owed := plain.owed(row)):
                cells = rows.get(row)
                if cells is None or (cells[:, [*owed]] != [*owed.values()]).any():
                    raise BrokenRuleError("hidden", f"{row} shows {cells}, not {owed}")
        if self.layout.has_neighbour and not self.layout.shares_time:
            rows = self.published_rows(self.store[f"{self.name}/m1"])
            if len(rows) != 2 * STEPS or np.any([*rows.values()]):
                raise BrokenRuleError("hidden", f"the other member shows {rows}")
