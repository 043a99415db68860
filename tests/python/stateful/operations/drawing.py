"""The table of operations, and what many of them draw."""

import numpy as np
import xarray as xr

from stateful.model import EPOCH, LATS, station

OPERATIONS = {}


def operation(weight, *themes):
    """Registers `function(world, random)`, which does nothing if it has nothing to work on.

    Slow ones get a low `weight`. It counts several times in a sequence with one of the `themes`.
    """

    def register(function):
        OPERATIONS[function.__name__] = function, weight, themes
        return function

    return register


def some_run(world, random, wanted=lambda run: True):
    """Mostly the one that was last worked on, so that its story gets long."""
    runs = [run for run in world.runs if wanted(run)]
    [last] = world.kept.get("last run", [None])
    run = last if last in runs and random.random() < 0.6 else random.choice(runs or [None])
    world.kept["last run"] = [run or last]
    return run


def some_group(world, random):
    if world.folders and random.random() < 0.5:
        return random.choice(world.folders)
    return some_run(world, random)


def handle_of(world, random, node):
    """Its first handle, which may be older than its name, or a new one."""
    return node.handle if random.random() < 0.6 else world.cluster[node.path]


def live_hours(world, run):
    """The labels of the steps that are not withdrawn."""
    return [h for h in world.lead(run).hours if h is not None and h not in run.withdrawn_hours]


def stored_time(run, hour):
    if run.style in ("by hand", "ahead"):
        return hour - run.start
    return int((EPOCH + hour).astype("datetime64[s]").astype(int))


def times(hours):
    return (EPOCH + np.array(hours, int)).astype("datetime64[ns]")


def dataset(run, blocks, hours, lats=LATS, height=None):
    """The blocks with all their labels. It is a tree if one belongs to an inner group."""
    coords = {"time": times(hours), "lat": list(lats)}
    if run.style == "stations":
        coords |= {"station": ("lat", list(map(station, lats))), "height": height or run.height}
    outer = {name: (("time", "lat"), block) for name, block in blocks.items() if "/" not in name}
    if "inner/ice" not in blocks:
        return xr.Dataset(outer, coords)
    inner = xr.Dataset({"ice": (("time", "lat"), blocks["inner/ice"])})
    return xr.DataTree.from_dict({"/": xr.Dataset(outer, coords), "/inner": inner})


def steps_of(path, names, hours):
    return {(f"{path}/{name}", hour) for name in names for hour in hours}


def is_plain(world, run):
    """Whether the manual's recipes must work on it."""
    return not run.odd and run.style != "two clocks"


def can_join(world):
    """A run that has withdrawn all its steps may count as running or not."""
    return lambda run: world.lead(run).published or not (run.withdrawn_hours or run.withdrawn)


def join(run, name, is_running):
    """A variable that is there before the first published step is one of the model's own."""
    # A step that a resize has given its old time again is still withdrawn.
    hours = run.withdrawn_hours | {hour for own, hour in run.withdrawn if own == run.own[0]}
    run.withdrawn |= {(name, hour) for hour in hours}
    if not is_running:
        run.own += (name,)
        run.arrays[name] = run.handle[name]
