"""Drops steps, and retains steps and cycles."""

from stateful import checks
from stateful.model import Finding, Run, date
from stateful.operations.drawing import handle_of, is_plain, operation, some_group


def _c_group(world, node):
    return world.c.open_group(node.path, world.cleanup)


def _drop(world, node, kind, detail, call, is_meant, ordinary):
    """`is_meant(step, hour)` says which steps go. One that is withdrawn or empty may stay."""
    drops, may_drop = set(), set()
    for run in world.members(node):
        for name, seen in world.variables(run).items():
            for step, hour in enumerate(seen.hours):
                if is_meant(step, hour):
                    held = {value for at, value in seen.cells.items() if at[0] == step}
                    is_live = hour not in run.withdrawn_hours and held - run.given_up
                    if run.style == "ahead" and "dates" in kind and step not in seen.published:
                        is_live = False  # Its time may be unwritten, and only read as the first.
                    (drops if is_live else may_drop).add((f"{run.path}/{name}", step))
    ordinary &= isinstance(node, Run) and is_plain(world, node) and not node.withdrawn_hours
    world.attempt(
        kind, f"{node.path} {detail}", call, ordinary=ordinary, drops=drops, may_drop=may_drop
    )


@operation(2, "windows")
def drop_steps(world, random):
    node = some_group(world, random)
    length = (
        max((len(world.lead(run).hours) for run in world.members(node)), default=0) if node else 0
    )
    if not length:
        return
    start = random.choice([0, 0, random.randrange(length)])
    stop, group = random.randint(start + 1, min(start + 3, length)), handle_of(world, random, node)
    via, call = random.choice([
        ("Python", lambda: group.drop(time=slice(start, stop))),
        ("C", lambda: world.c.call("group_drop", _c_group(world, node), start, stop)),
        ("command", lambda: world.command("drop", node.path, "--time", f"{start}:{stop}")),
    ])  # fmt: skip
    is_meant = lambda step, hour: start <= step < stop
    _drop(world, node, f"drop by {via}", f"{start}:{stop}", call, is_meant, True)


@operation(2, "windows")
def drop_dates(world, random):
    node = some_group(world, random)
    runs = world.members(node) if node else []
    hours = [hour for run in runs for hour in world.lead(run).hours if hour is not None]
    if not hours:
        return
    last, group = random.choice(hours[: random.choice([2, 99])]), handle_of(world, random, node)
    via, call = random.choice([
        ("Python", lambda: group.drop(time=slice(None, date(last)))),
        ("command", lambda: world.command("drop", node.path, "--time", f":{date(last)}")),
    ])  # fmt: skip
    is_meant = lambda step, hour: hour is not None and hour <= last
    ordinary = hours == sorted(hours) and all(run.style != "ahead" for run in runs)
    _drop(world, node, f"drop of dates by {via}", f"until {last}", call, is_meant, ordinary)


def _retaining(world, random, node, method, flag, count):
    group = handle_of(world, random, node)
    return random.choice([
        ("Python", lambda: getattr(group, method)(count)),
        ("C", lambda: world.c.call(f"group_{method}", _c_group(world, node), count or 0)),
        ("command", lambda: world.command("retain", node.path, flag, count or "all")),
    ])  # fmt: skip


@operation(3, "windows", "ensembles")
def retain(world, random):
    if not (node := some_group(world, random)):
        return
    steps = random.choice([1, 2, 3, 3, 5, None])
    via, call = _retaining(world, random, node, "retain", "--steps", steps)

    def then():
        node.window = steps or 0

    is_run = isinstance(node, Run)
    ordinary = is_run and is_plain(world, node)
    kind, detail = f"retain by {via}", f"{node.path} {steps} steps"
    accepted = world.attempt(kind, detail, call, ordinary=ordinary, then=then)
    if accepted and ordinary and steps and node.path:
        with world.doing(kind, "its window"):
            checks.check_window(world, node)


@operation(2.5, "cycles")
def retain_cycles(world, random):
    """Also one level too deep, or on an ensemble."""
    node = world.at(f"{world.root}/cycles") if random.random() < 0.7 else None
    if not (node := node or some_group(world, random)):
        return
    cycles = random.choice([1, 1, 2, 2, 3, None])
    via, call = _retaining(world, random, node, "retain_cycles", "--cycles", cycles)
    ordinary = node.path.endswith("/cycles")

    def then():
        node.cycles = cycles

    kind, detail = "retain cycles", f"{node.path} {cycles} by {via}"
    if world.attempt(kind, detail, call, ordinary=ordinary, then=then) and ordinary and cycles:
        counted = [run for run in world.members(node) if is_plain(world, run) and not run.restored]
        if len([run for run in counted if world.published(run)]) > cycles:
            raise Finding("old cycles stay", [run.path for run in world.members(node)])
