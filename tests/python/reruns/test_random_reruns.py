"""Random restarts, writes and publishes, against a model that only knows which cells are old.

The model does not say what the store does. It says what the store must never do: lose a cell of the
present run, show cells of two runs in one step, or leave a step that cannot be published.
Set UPWELL_SEEDS=FIRST:STOP for a longer run.
"""

import itertools
import os
from dataclasses import dataclass
from random import Random

import numpy as np
import pytest

import upwell
from upwell import _native
from upwell._catalog import Contents, parent_of
from upwell._runs import shown_runs
from upwell._steps import kept_runs

WIDTH, MOST_STEPS = 3, 5
TILES = [np.s_[:], np.s_[:], np.s_[0:1], np.s_[1:], np.s_[:2], np.s_[2:]]
SEEDS = range(*map(int, os.environ.get("UPWELL_SEEDS", "0:16").split(":")))


@dataclass
class Cell:
    value: float
    is_old: bool = False  # An `unpublish` has covered it, and nobody has vouched for it since.
    may_go: bool = False  # That call cannot have been a slow rank's.
    is_new: bool = True  # No such call has covered it.
    is_early: bool = False  # It is a late variable's, and the rerun of its step came after it.
    was_kept: bool = False  # A call with `keep_cells` has.


class Rerun:
    def __init__(self, store, name, random):
        self.store, self.random, self.values = store, random, itertools.count(1)
        self.run = store.create_group(name, steps="time")
        units = {"units": "hours since 2027-01-06"}
        self.time = self.run.create_array("time", 0, "i8", dims="time", attrs=units)
        self.arrays, self.late, self.cells, self.hours = {}, set(), {}, []
        self.kept = set()  # The arrays' steps that somebody has vouched for.
        self.newcomers = set()  # The arrays' steps that no `unpublish` has covered.
        self.taken = set()  # The steps that a resize has given to late variables afresh.
        self.orders = random.choice([["time"], ["time", "time", "x"]])
        self.when = 0  # Values from this one on were written since the restart.
        self.restart = None  # Its first step, until anything is published.
        for order in ["time", *random.choices(self.orders, k=random.randrange(3))]:
            self.create(order)
        for _ in range(random.randint(2, 3)):
            self.append(len(self.hours))
        for _ in range(random.randrange(3)):
            self.create()

    def create(self, order=None):
        if len(self.arrays) < 5:
            order = order or self.random.choice(self.orders)
            group = self.random.choice(["", "", "ocean/"]) if self.arrays else ""
            key = f"{group}{order}{len(self.arrays)}"
            print("create", key)
            chunks = self.random.choice([(1, 3), (2, 2)])
            self.arrays[key] = self.run.create_array(
                key, (len(self.hours), WIDTH), "f4", dims=("time", "x"), order=order, chunks=chunks
            )
            self.late |= {key} if self.hours else set()
            self.newcomers |= {(key, step) for step in range(len(self.hours))}

    def step(self):
        return max(len(self.hours) - self.random.choice([1, 1, 1, 2, 2, 3]), 0)

    def of(self, steps, keys=None):
        return [
            cell
            for (key, step, _), cell in self.cells.items()
            if step in steps and key in (self.arrays if keys is None else keys)
        ]

    @property
    def leaders(self):
        return [key for key in self.arrays if key not in self.late]

    def vouch(self, steps, keys, *, is_surely_kept=True):
        self.kept |= {*itertools.product(self.arrays if keys is None else keys, steps)}
        for cell in self.of(steps, keys):
            cell.is_old = cell.is_early = False
            cell.may_go &= not is_surely_kept

    def put(self, writes):
        for key, step, *_ in writes:
            cells = self.of([step], [key])
            if key not in self.late and cells and all(cell.is_old for cell in cells):
                derived = {k for k in self.ordered() if (k, step) not in self.kept | self.newcomers}
                for cell in self.of([step], derived & self.late):
                    cell.is_early |= step not in self.taken
        for key, step, tile, value in writes:
            for cell in self.of([step], [key]):
                cell.is_early = False
            # To write cells that were vouched for is a correction, and begins no rerun.
            is_new = (key, step) not in self.kept
            self.cells |= {(key, step, x): Cell(value, is_new=is_new) for x in range(WIDTH)[tile]}

    def unpublish(self):
        print("unpublish", step := self.random.choice([self.step(), self.restart or self.step()]))
        self.run.unpublish(step)
        self.kept = {(key, at) for key, at in self.kept if at < step}
        self.newcomers = {(key, at) for key, at in self.newcomers if at < step}
        self.taken = {at for at in self.taken if at < step}
        since = MOST_STEPS if self.restart is None else self.restart
        for (_, at, _), cell in self.cells.items():
            if at >= step:
                cell.is_old, cell.is_new = True, False
                cell.may_go |= at < since or cell.value < self.when
        if self.restart is None:
            self.when = next(self.values)
        self.restart = min(step, since)

    def keep(self, step=None):
        key = self.random.choice([None, None, *self.ordered()]) if step is None else None
        print("keep", key, step := self.step() if step is None else step)
        (self.arrays[key] if key else self.run).unpublish(step, keep_cells=True)
        self.vouch(steps := range(step, len(self.hours)), key and [key])
        for cell in self.of(steps, key and [key]):
            cell.was_kept = True
        self.restart = None

    def ordered(self):
        return [key for key in self.arrays if "time" in key]

    def write(self):
        step, count = self.step(), self.random.choice([1, 1, 1, 2, 3])
        writes = [
            (key, at, self.random.choice(TILES), next(self.values))
            for key in self.random.choices([*self.arrays], k=count)
            for at in {step, self.random.choice([step, step, self.step()])}
        ]
        self.commit(writes, step if self.random.random() < 0.15 else None)

    def commit(self, writes, published=None):
        print("write", writes, "and publish", published)
        tickets, prepared = [], self.random.choice([0, 0, 0, 1, 2])
        for key, step, tile, value in writes[:prepared]:
            with self.store.prepare() as part:
                part.write(self.arrays[key], (step, tile), value)
            tickets.append(part.ticket)
        with self.store.transaction() as change:
            change.add_tickets(tickets)
            for key, step, tile, value in writes[prepared:]:
                change.write(self.arrays[key], (step, tile), value)
            if published is not None:
                change.publish(self.run, published)
        self.put(writes)
        if published is not None:
            self.note_published(published, None)

    def publish(self):
        key = self.random.choice([None, None, None, self.random.choice(self.ordered())])
        print("publish", key, step := self.step())
        (self.arrays[key] if key else self.run).publish(step)
        self.note_published(step, key)

    def note_published(self, step, key):
        self.restart = None
        is_rerun = any(cell.is_new for cell in self.of([step], self.leaders))
        if key in self.late:
            self.vouch([step], [key])
        elif not is_rerun:  # The `unpublish` is undone.
            is_whole = key is None or step in self.shown()[key]
            self.vouch([step], None if is_whole else [key], is_surely_kept=False)
            self.vouch([step], self.leaders if is_whole else [key])

    def place(self, hour):
        hours = self.time[:].tolist()
        step = hours.index(hour)
        if step < len(self.hours) and self.hours[step] != hour:
            for cell in self.of([step]):
                cell.is_old = cell.may_go = True
        for cell in self.of([step], self.late):  # It was worked out from the step that has gone.
            cell.may_go |= cell.was_kept or not (cell.is_new or cell.is_old)
        self.hours = hours
        return step

    def hour(self):
        step = self.random.choice([self.step(), min(len(self.hours), MOST_STEPS - 1)])
        return 6 * step + self.random.choice([0, 0, 0, 1])

    def append(self, step=None):
        hour = self.hour() if step is None else 6 * step
        keys = [key for key in self.arrays if key not in self.late or self.random.random() < 0.2]
        values = {key: next(self.values) for key in keys}
        if len(self.hours) == MOST_STEPS and hour > self.hours[-1]:
            return
        print("append", hour, values)
        self.run.append({"time": hour} | {k: np.full(WIDTH, v) for k, v in values.items()})
        step, self.restart = self.place(hour), None
        self.put([(key, step, np.s_[:], value) for key, value in values.items()])

    def resize(self):
        if (hour := self.hour()) <= self.hours[-1] or len(self.hours) < MOST_STEPS:
            print("resize", hour)
            self.run.resize(time={"time": [hour]})
            step = self.place(hour)
            # Late variables that lose their cells, or have none, take the step with the resize.
            if not all(any(c.is_new for c in self.of([step], [key])) for key in self.late):
                self.taken.add(step)

    def drop(self):
        if "x" not in self.orders:
            print("drop", step := self.step())
            self.run.drop(time=step)
            for cell in self.of([step]):
                cell.may_go = True

    def mend(self):
        """Either remedy that a refusal names must work."""
        step = self.step()
        if any(step in steps for array in self.arrays.values() for steps in array.dropped):
            return
        if self.random.random() < 0.5:
            self.keep(step)
        else:
            for key in self.random.sample([*self.arrays], len(self.arrays)):
                self.commit([(key, step, np.s_[:], next(self.values))])
        self.check()
        try:
            self.commit([], step)
        except upwell.InvalidArgument as error:
            assert "has passed" in str(error), error

    def shown(self):
        """The steps of each array, by the rule that all readers of published steps share."""
        contents = Contents.fetch(self.run._session, self.run.name)
        runs, infos = shown_runs(contents, published=True), contents.by_path()
        return {
            key: {*_native.shown_steps(infos[key], runs[parent_of(key)])[0]} for key in self.arrays
        }

    def read(self, array):
        cells = np.full((len(self.hours), WIDTH), np.nan)
        is_ordered = array.order == "time"
        for steps in kept_runs(array._native.refresh()) if is_ordered else [np.s_[: len(cells)]]:
            cells[steps] = array[steps, :WIDTH]
        return cells

    def check(self):
        for key, steps in self.shown().items():
            for (step, x), found in np.ndenumerate(self.read(self.arrays[key])):
                cell = self.cells.get(place := (key, step, x))
                if cell and cell.may_go and np.isnan(found):
                    del self.cells[place]
                    continue
                assert found == cell.value if cell else np.isnan(found), (place, cell, found)
                if cell and step in steps:
                    assert not (cell.is_old or cell.is_early), (place, cell)


MOVES = {
    Rerun.write: 10,
    Rerun.unpublish: 5,
    Rerun.publish: 4,
    Rerun.append: 2,
    Rerun.resize: 2,
    Rerun.keep: 1,
    Rerun.mend: 1,
    Rerun.drop: 1,
    Rerun.create: 0.5,
}


@pytest.mark.parametrize("seed", SEEDS)
def test_a_rerun_loses_no_cell_of_its_own_and_shows_none_of_another(store, name, seed):
    rerun = Rerun(store, name, random := Random(seed))
    for move in random.choices([*MOVES], MOVES.values(), k=30):
        try:
            move(rerun)
        except (upwell.InvalidArgument, upwell.Dropped) as error:
            print("refused:", str(error)[:100])
            assert move in (Rerun.write, Rerun.publish, Rerun.append, Rerun.resize)
        rerun.check()
