"""`to_upwell` on a dataset that exists, with good data and with data that is slightly off.

The data always tells the truth about itself, so each cell must land under its labels or be refused.
"""

import upwell
from stateful.model import ADDED, LATS
from stateful.operations.drawing import (
    can_join,
    dataset,
    handle_of,
    is_plain,
    join,
    live_hours,
    operation,
    some_run,
    steps_of,
)

TWISTS = ("flipped", "other lats", "fewer lats", "other times", "backwards", "no times")
TWISTS_OF_STATIONS = ("other height", "only stations")


def _update(world, random, run, mode, names, twist):
    lead, variables = world.lead(run), world.variables(run)
    hours, lats, height, options = list(lead.hours), LATS, run.height, {"mode": mode}
    if not hours or None in hours or len(set(hours)) < len(hours):
        return
    if mode in ("region", "auto"):
        start = random.randrange(len(hours))
        span = slice(start, random.randint(start + 1, len(hours)))
        hours, options = hours[span], {"region": {"time": span} if mode == "region" else "auto"}
    elif mode in ("append", "a-"):
        hours = [max(live_hours(world, run), default=run.start - 6) + 6]
        options = {"append_dim": "time", "mode": "a-" if mode == "a-" else None}
    appends = "append_dim" in options
    match twist:
        case "flipped" | "only stations":
            lats = LATS[::-1]
        case "other lats":
            lats = tuple(lat + 5 for lat in LATS)
        case "fewer lats":
            lats = LATS[1:]
        case "other times" if not appends:
            hours = [hour + random.choice([1, 6]) * (hour == hours[-1]) for hour in hours]
        case "backwards":
            hours = hours[::-1]
        case "no times" if mode in ("a", "r+"):
            hours = hours[random.randrange(len(hours)) :]
        case "other height":
            height += 8
    if len(set(hours)) < len(hours):
        return
    blocks, writes = world.cells(run.path, names, hours, lats, height)
    target = random.choice([handle_of(world, random, run), world.cluster.url(run.path)])
    if list(names) == ["inner/ice"] and random.random() < 0.7:
        data = dataset(run, {"ice": blocks["inner/ice"]}, hours, lats, height)
        target = world.cluster.url(f"{run.path}/inner")
    else:
        data = dataset(run, blocks, hours, lats, height)
    if "inner/ice" not in names:
        if twist == "only stations":
            data = data.drop_vars("lat")
        elif twist == "no times" and mode in ("a", "r+"):
            data = data.drop_vars("time")
        elif not twist and mode == "r+" and len(names) == 1 and names[0] in run.arrays:
            data, target = data[names[0]].drop_vars(data.coords), run.arrays[names[0]]

    def then():
        run.height = height  # It may change if all that it labels is written again.
        if is_new:
            join(run, names[0], lead.published)
        if appends:
            run.withdrawn_hours -= set(hours)

    whole = not run.withdrawn_hours and not any(seen.dropped for seen in variables.values())
    is_new = names[0] not in variables
    steps = steps_of(run.path, names, hours)
    old = {(f"{run.path}/{name}", step) for name in names for step in lead.dropped if is_new}
    world.attempt(
        f"to_upwell {'new variable' if is_new else mode}, {twist or 'good'}",
        f"{run.path} {names} hours {hours} {options} to {target}",
        lambda: upwell.to_upwell(data, target, **options), then=then,
        ordinary=not twist and whole and is_plain(world, run) and "inner/ice" not in names
        and not (appends and (run.style == "ahead" or names != run.own)),
        writes=writes, publishes=steps if appends else set(), may_publish=steps, may_drop=old,
    )  # fmt: skip


def _some_twist(random, run):
    return random.choice(TWISTS + (3 * TWISTS_OF_STATIONS if run.style == "stations" else ()))


@operation(5, "updates")
def update(world, random):
    if not (run := some_run(world, random)):
        return
    mode = random.choice(["a", "r+", "region", "auto", "append", "a-"])
    variables = list(world.variables(run))
    names = tuple(random.sample(variables, random.randint(1, min(2, len(variables)))))
    twist = _some_twist(random, run) if random.random() < 0.7 else None
    _update(world, random, run, mode, run.own if mode in ("append", "a-") else names, twist)


@operation(2.5, "updates", "windows")
def add_variable(world, random):
    if not (run := some_run(world, random, can_join(world))):
        return
    name = random.choice(ADDED)
    if name in world.variables(run):
        return
    if random.random() < 0.7:
        twist = _some_twist(random, run) if random.random() < 0.35 else None
        _update(world, random, run, "a", (name,), twist)
        return
    lead, group = world.lead(run), handle_of(world, random, run)
    shape = len(lead.hours), len(LATS)
    world.attempt(
        "create_array", f"{run.path}/{name}",
        lambda: group.create_array(name, shape, "float64", dims=("time", "lat")),
        then=lambda: join(run, name, lead.published),
        ordinary=True, may_drop={(f"{run.path}/{name}", step) for step in lead.dropped},
    )  # fmt: skip
