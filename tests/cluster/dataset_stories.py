"""Datasets as programs for 0.4.0 store them, with no declaration. See stored_datasets.py.

A story's `begin` needs 0.4.0. Its `go_on` is called for each of `TURNS`, by any release.
"""

import zlib

import numpy as np
import xarray as xr

import upwell

DAYS = [f"2027-01-{day:02}" for day in range(3, 10)]
TURNS = range(3)
WIDTH = 2
STORIES = {}  # Each subclass of `Story`, by its name.


def cells(name, step):
    return np.full(WIDTH, zlib.crc32(name.encode()) % 1000 * 100 + step, "i4")


def variable(group, name, length=0, dim="time"):
    return group.create_array(name, (length, WIDTH), "i4", dims=(dim, "x"), chunks=(16, WIDTH))


def fill_group(group, variables=("sst",), length=0, dim="time", day=DAYS[0]):
    units = {"units": f"hours since {day}" if dim == "time" else "hours"}
    labels = group.create_array(dim, length, "i8", dims=dim, attrs=units)
    labels[:] = 6 * np.arange(length)
    for name in variables:
        variable(group, name, length, dim)
    return group


def run(parent, name, steps=0, variables=("sst",), dim="time", day=DAYS[0]):
    group = fill_group(parent.create_group(name), variables, 0, dim, day)
    append(group, steps, variables, dim)
    return group


def append(group, steps=1, variables=("sst",), dim="time"):
    for _ in range(steps):
        step = len(group[dim])
        values = {name: cells(f"{group.name}/{name}", step) for name in variables}
        labels = {name: 6 * step for name in (dim, *variables) if name.split("/")[-1] == dim}
        group.append(values | labels, dim)


def publish(array, count):
    """By index, after the array's newest published step."""
    first = 0 if array.latest() is None else array.latest() + 1
    for step in range(first, first + count):
        array[step] = cells(array.name, step)
        array.publish(step)


def advance(ensemble, steps, dim="time"):
    for name, count in steps.items():
        append(ensemble[name], count, dim=dim)


def members(ensemble, steps, dim="time"):
    """As the manual of 0.4.0 asks, all are made before any starts."""
    for name in steps:
        run(ensemble, name, dim=dim)
    advance(ensemble, steps, dim)


class Story:
    def __init_subclass__(cls):
        STORIES[cls.__name__] = cls

    def __init__(self, db, root, credentials=None):
        self.db, self.path, self.credentials = db, f"{root}/{type(self).__name__}", credentials

    @property
    def group(self):
        return self.db[self.path]

    def climatology(self, name="normals"):
        months = xr.date_range("2000-01-01", periods=12, freq="MS")
        values = [cells(name, month) for month in range(12)]
        normals = xr.Dataset({"sst": (("time", "x"), values)}, {"time": months})
        upwell.to_upwell(normals, self.db.url(f"{self.path}/{name}"), credentials=self.credentials)


class Ensemble(Story):
    def begin(self):
        members(self.group, {"m0": 2, "m1": 4, "control": 3})

    def go_on(self, turn):
        advance(self.group, {"m0": 1, "m1": 2, "control": turn})


class Window(Story):
    def begin(self):
        members(self.group, {"m0": 6, "m1": 4, "m[2]": 7})
        self.group.retain(3)
        advance(self.group, {"m1": 1})

    def go_on(self, turn):
        advance(self.group, {"m0": 2, "m1": 2, "m[2]": turn})


class MembersWithWindows(Story):
    """They declare theirs after the ensemble."""

    def begin(self):
        members(self.group, dict.fromkeys(["m0", "m1", "short", "long", "all"], 2))
        self.group.retain(3)
        for name, steps in {"short": 1, "long": 5, "all": None}.items():
            self.group[name].retain(steps)
        advance(self.group, {"m0": 4, "m1": 3, "short": 1, "long": 5, "all": 5})

    def go_on(self, turn):
        advance(self.group, {"m0": 2, "m1": 2, "short": 1, "long": turn, "all": 1})


class MembersWithEarlierWindows(MembersWithWindows):
    """They declare theirs before the ensemble."""

    def begin(self):
        members(self.group, dict.fromkeys(["m0", "m1", "short", "long", "all"], 2))
        for name, steps in {"short": 1, "long": 5, "all": None}.items():
            self.group[name].retain(steps)
        self.group.retain(3)
        advance(self.group, {"m0": 4, "m1": 3, "short": 1, "long": 5, "all": 5})


class SlowMemberKeepsAll(Story):
    """It gets a new variable, too."""

    def begin(self):
        members(self.group, {"m0": 2, "m1": 2})
        self.group.retain(2)
        self.group["m1"].retain(None)
        advance(self.group, {"m0": 4})

    def go_on(self, turn):
        if turn == 0:
            variable(self.group["m1"], "ice", 2)
        advance(self.group, {"m0": 2})
        append(self.group["m1"], 2, ("sst", "ice"))


class UnstartedMember(Story):
    def begin(self):
        members(self.group, {"m0": 5, "m1": 0})
        self.group.retain(2)

    def go_on(self, turn):
        advance(self.group, {"m0": 1, "m1": 2 * turn})


class NewMember(Story):
    """It is made after the upgrade, and is the slowest."""

    def begin(self):
        members(self.group, {"m0": 4, "m1": 3})
        self.group.retain(2)

    def go_on(self, turn):
        if turn == 0:
            run(self.group, "m2")
        advance(self.group, {"m0": 2, "m1": 2, "m2": 2})


class NewMemberBeforeTheStart(NewMember):
    def begin(self):
        members(self.group, {"m0": 0, "m1": 0})
        self.group.retain(2)

    def go_on(self, turn):
        if turn == 0:
            run(self.group, "m2")
        advance(self.group, {"m0": 3, "m1": 3, "m2": turn})


class RenamedMember(Story):
    """The slowest gets another name after the upgrade."""

    def begin(self):
        members(self.group, {"m0": 7, "m1": 3})
        self.group.retain(2)

    def go_on(self, turn):
        if turn == 0:
            self.group.rename("m1", "m01")
        advance(self.group, {"m0": 1, "m01": 1})


class LateMember(Story):
    """It came after the others had begun, but before the upgrade."""

    def begin(self):
        members(self.group, {"m0": 4})
        self.group.retain(2)
        run(self.group, "m1", 1)
        run(self.group, ".hidden", 5)

    def go_on(self, turn):
        advance(self.group, {"m0": 2, "m1": 1, ".hidden": 1})


class EnsembleOfEnsembles(Story):
    def begin(self):
        members(self.group, {"a/m0": 5, "a/m1": 6, "b/m0": 4})
        self.group.retain(3)

    def go_on(self, turn):
        advance(self.group, {"a/m0": 2, "a/m1": 2, "b/m0": turn})


class VariablesWithWindows(Story):
    NAMES = ("sst", "short", "same", "long", "all")

    def begin(self):
        fill_group(self.group, self.NAMES).retain(3)
        for name, steps in {"short": 1, "same": 3, "long": 5, "all": None}.items():
            self.group[name].retain(steps)
        append(self.group, 6, self.NAMES)

    def go_on(self, turn):
        append(self.group, 2, self.NAMES)


class VariableWithAWindowRunsAhead(Story):
    def begin(self):
        fill_group(self.group, ("sst", "own"), 16).retain(3)
        self.group["own"].retain(2)
        publish(self.group["sst"], 4)
        publish(self.group["own"], 6)

    def go_on(self, turn):
        publish(self.group["sst"], 1)
        publish(self.group["own"], 3)


class VariableWithAWindowLags(VariableWithAWindowRunsAhead):
    def go_on(self, turn):
        publish(self.group["sst"], 4)
        publish(self.group["own"], 1)


class OnlyVariablesHaveWindows(Story):
    def begin(self):
        fill_group(self.group, ("sst", "two", "four"), 16)
        self.group["two"].retain(2)
        self.group["four"].retain(4)
        self.go_on(3)

    def go_on(self, turn):
        for name, count in {"sst": 1, "two": 1 + turn, "four": 3}.items():
            publish(self.group[name], count)


class LateVariables(Story):
    def begin(self):
        fill_group(self.group).retain(3)
        append(self.group, 4)
        variable(self.group, "written", 4)
        variable(self.group, "unwritten", 4)
        variable(self.group, "all", 4).retain(None)
        append(self.group, 2, ("sst", "written", "all"))

    def go_on(self, turn):
        if turn == 1:
            variable(self.group, "later", len(self.group["time"]))
        append(self.group, 2, ("sst", "all", "later" if turn else "written"))


class Restart(Story):
    def begin(self):
        fill_group(self.group).retain(4)
        append(self.group, 6)
        self.group.unpublish(4)

    def go_on(self, turn):
        step = 4 + turn
        self.group.append({"time": 6 * step, "sst": cells("again", step)})


class ClimatologyBesideMembers(Story):
    """One came before the members had begun, and one under their window."""

    def begin(self):
        members(self.group, {"m0": 0, "m1": 0})
        self.group.retain(3)
        self.climatology("early")
        advance(self.group, {"m0": 6, "m1": 5})
        self.climatology()

    def go_on(self, turn):
        advance(self.group, {"m0": 4, "m1": 4})


class ClimatologyInARun(Story):
    """The run passes its length."""

    def begin(self):
        fill_group(self.group).retain(3)
        append(self.group, 5)
        self.climatology()

    def go_on(self, turn):
        append(self.group, 4)


class Nests(Story):
    """One has the outer coordinate and one a copy of it. They grow together."""

    NAMES = ("sst", "plain/sst", "dated/sst", "dated/time")

    def begin(self):
        fill_group(self.group)
        variable(self.group.create_group("plain"), "sst")
        run(self.group, "dated")
        self.group.retain(3)
        append(self.group, 5, self.NAMES)

    def go_on(self, turn):
        append(self.group, 2, self.NAMES)


class NestsAtTheirOwnPace(Story):
    def begin(self):
        fill_group(self.group)
        variable(self.group.create_group("plain"), "sst", 8)
        run(self.group, "dated")
        self.go_on(1)
        self.group.retain(2)
        self.go_on(2)

    def go_on(self, turn):
        append(self.group["dated"], 3)
        append(self.group, 1 + turn)
        publish(self.group["plain/sst"], 1)


class AlongStep(Story):
    def begin(self):
        fill_group(self.group, dim="step").retain(3)
        append(self.group, 5, dim="step")

    def go_on(self, turn):
        append(self.group, 2, dim="step")


class EnsembleAlongStep(Story):
    def begin(self):
        members(self.group, {"m0": 6, "m1": 4}, "step")
        self.group["m0"].retain(3)
        self.climatology("m0/normals")

    def go_on(self, turn):
        advance(self.group, {"m0": 2, "m1": turn}, "step")


class Cycles(Story):
    """stored_datasets.py restores the first day, and has the fourth begun by a user who may not
    delete the second."""

    def begin(self):
        self.climatology("static")
        for day in DAYS[:2]:
            run(self.group, day, 2, day=day)
        self.group.retain_cycles(2)

    def go_on(self, turn):
        day = DAYS[4 + turn]
        run(self.group, day, 2, day=day)
