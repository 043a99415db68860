"""What the test remembers, and what an operation may promise."""

from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

EPOCH = np.datetime64("2026-12-30T00", "h")  # Times are hours since then.
LATS = (10.0, 20.0, 30.0)
HEIGHT = 2.0
KEPT_BITS = 30
ADDED = ("kelvin", "wind")
DAILY = ("low", "high", "mean")  # Along "time_daily".
VARIABLES = ("t500", "t850", "ice", *ADDED, *DAILY)


def date(hour):
    return str(EPOCH + hour)


def station(lat):
    return f"s{lat:.0f}"


def is_below(path, group):
    return path == group or path.startswith(f"{group}/")


class Finding(AssertionError):
    """A broken sentence. `kind` is the same for findings that look alike."""

    def __init__(self, kind, detail):
        super().__init__(f"{kind}: {detail}")
        self.kind, self.detail = kind, detail


class Labels(NamedTuple):
    """Those with which a cell was written. Each value is used once, so it stands for them."""

    variable: str
    hour: int
    lat: float
    height: float


@dataclass
class Variable:
    """An array as it was seen. Cells that are missing or dropped are NaN."""

    name: str
    hours: list  # None for a step with no label.
    lats: list
    stations: list | None
    height: float | None
    rows: list = field(compare=False)
    published: set = field(default_factory=set)
    dropped: set = field(default_factory=set)
    cells: dict = field(init=False)  # Values by step and place.

    def __post_init__(self):
        self.cells = {
            (step, place): value
            for step, row in enumerate(self.rows)
            for place, value in enumerate(row)
            if value == value
        }

    def has_cells(self, step):
        return any(at[0] == step for at in self.cells)

    def step_of(self, hour):
        """The published step with that label, or else the first that is not dropped."""
        steps = [step for step, own in enumerate(self.hours) if own == hour]
        rank = lambda step: (step not in self.published, step in self.dropped)
        return min(steps, key=rank, default=None)

    @property
    def published_hours(self):
        return {self.hours[step] for step in self.published}


@dataclass(eq=False, kw_only=True)
class Folder:
    """A group for its whole life."""

    path: str | None  # None once it is deleted.
    window: int | None = None  # Zero keeps all.
    cycles: int | None = None
    handle: object = None


@dataclass(eq=False, kw_only=True)
class Run(Folder):
    """A dataset that a model writes."""

    start: int
    own: tuple  # The variables that the model writes.
    style: str  # One of the keys of `making.STYLES`.
    height: float = HEIGHT
    rounded: tuple = ()  # Variables whose values are written a little off, and must read back true.
    arrays: dict = field(default_factory=dict)  # Handles, from when each array was made.
    withdrawn: set = field(default_factory=set)  # Variable and hour, until it is published again.
    withdrawn_hours: set = field(default_factory=set)  # Until the model gives the hour again.
    withdrawn_values: set = field(default_factory=set)  # Those that had been published.
    given_up: set = field(default_factory=set)  # All values that were in withdrawn steps.
    ever_held: set = field(default_factory=set)
    restored: bool = False  # By itself, so that it is no cycle.
    odd: bool = False  # Something doubtful was accepted, so no work on it counts as ordinary.


@dataclass
class Promise:
    """What a call says that it will do. Arrays are named by their paths after the call."""

    moves: dict = field(default_factory=dict)  # New paths of groups, by their old ones.
    removes: set = field(default_factory=set)  # Old paths of arrays and groups.
    restores: dict = field(default_factory=dict)  # Each array as it was seen at the backup.
    writes: dict = field(default_factory=dict)  # Values by array, hour and latitude.
    publishes: set = field(default_factory=set)  # Array and hour.
    may_publish: set = field(default_factory=set)
    withdraws: set = field(default_factory=set)
    drops: set = field(default_factory=set)  # Array and step.
    may_drop: set = field(default_factory=set)
    expires: bool = True  # Whether retention may act in it.
