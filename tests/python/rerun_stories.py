"""Draws stories of restarts, plays them on a cluster, and judges them by rerun_model.py."""

import contextlib
import copy
import dataclasses
from random import Random

import numpy as np
import xarray as xr
from rerun_model import FORCED, FORCING, STEPS, WHOLE, WIDTH, BrokenRuleError, PlainRun

import upwell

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
        run = create_run(self.store, self.path, own, hours)
        if NEST in layout.leaders:
            create_run(run, "nest", {"ice": "time"}, range(0, hours[-1] + 1, 3))
            run.set_members("nest")
        if layout.has_neighbour:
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

    def unpublish(self, step):
        self.run.unpublish(step)
        if self.layout.forcing:
            self.run[FORCING].unpublish(step, keep_cells=True)
        self.plain.unpublish(step)

    def keep(self, step):
        """A correction of steps that are all published."""
        if self.plain.shown >= {*range(step, STEPS)}:
            self.run.unpublish(step, keep_cells=True)
            self.plain.withdraw(step)

    def write(self, path, step, tile, way):
        if path not in self.run:
            return
        array, value = self.run[path], self.plain.value_for(path, step)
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
            value = self.plain.value_for(path, step)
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

    def append(self, step):
        if step in self.plain.shown or NEST in self.layout.leaders:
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
        if step not in self.plain.shown and NEST not in self.layout.leaders:
            with self.refusable(self.may_write(step)):
                self.run.resize(time={"time": [6 * step]})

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
        plain, rows = self.plain, self.published_rows(self.run)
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
        if self.layout.has_neighbour:
            rows = self.published_rows(self.store[f"{self.name}/m1"])
            if len(rows) != 2 * STEPS or np.any([*rows.values()]):
                raise BrokenRuleError("hidden", f"the other member shows {rows}")
