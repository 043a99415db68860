"""Builds one commit from shapes that may be out of date, and builds it again if they were."""

import contextlib
import itertools
import math
import random
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any, TypeVar

import numpy as np

from upwell import _attributes, _native
from upwell._indexing import Grid, Plan, Planner, plan_numpy
from upwell._keys import CHECKED_ATTEMPTS
from upwell._labels import LabelChecks
from upwell._point_limits import check_write
from upwell._session import Session
from upwell._spec import dims_of, extents, shape_of
from upwell._steps import has_restarted
from upwell._values import Values
from upwell.errors import (
    Error,
    LimitExceeded,
    OutcomeUnknown,
    OutOfRange,
    ShapeChanged,
    Unavailable,
)

T = TypeVar("T")
U = TypeVar("U")

# An append must win outright. One try counts for at most this share of the timeout, since it may be
# large, or its process may have been suspended.
TIMEOUT_SHARE_OF_A_TRY = 1 / (CHECKED_ATTEMPTS + 1)
MAX_BACKOFF_S = 1.0

_jitter = random.SystemRandom()  # Forked or seeded workers must not back off in step.


def check_write_size(size_bytes: int, remedy: str) -> None:
    if size_bytes > _native.MAX_BYTES_PER_WRITE:
        raise LimitExceeded(
            f"one commit holds at most {_native.MAX_BYTES_PER_WRITE >> 30} GiB, "
            f"but this has {size_bytes / 2**30:.0f} GiB; {remedy}"
        )


class Promised:
    """Stands in an append for cells that will come as tickets. `box` then says where they go."""

    def __init__(self, shape: tuple[int, ...]) -> None:
        self.shape, self.ndim = shape, len(shape)
        self.box: tuple[slice, ...] | None = None


class Draft:
    """One attempt at a commit. Later steps see the shapes that earlier ones gave."""

    def __init__(self, attempt: int) -> None:
        self.edits = _native.Transaction()
        self.labels = LabelChecks()
        self.is_part = False  # Whether others are committed with it.
        self.upserts = False  # Then a late second time is not taken for a run backwards.
        self.appended: set[int] = set()  # The arrays that it has given steps.
        self.attributes: Mapping[int, dict[str, str]] = {}  # Those that it will set, by array.
        self._attempt = attempt
        self._infos: dict[int, _native.ArrayInfo] = {}
        self._handles: list[_native.Array] = []
        self.judged_times: set[int] = set()  # The arrays whose new exact times have been noted.
        self._resized: dict[int, tuple[int, ...]] = {}
        # By array and axis, where an append ends among withdrawn steps.
        self._restart_stops: dict[tuple[int, int], int] = {}
        self._expected: set[int] = set()
        self._grown_by_tickets: dict[int, list[int]] = {}

    def add_tickets(self, tickets: Sequence[bytes]) -> None:
        """Call it first, since their changes come before the draft's own."""
        for ticket in tickets:
            self.edits.add_ticket(ticket)
        self._grown_by_tickets = self.edits.shapes_in_tickets()
        self.is_part = True

    def info(self, array: _native.Array) -> _native.ArrayInfo:
        """As last seen on the first attempt, and fresh on later ones."""
        info = array.info()
        if info.id not in self._infos:
            self._infos[info.id] = array.refresh() if self._attempt else info
            self._handles.append(array)
        return self._infos[info.id]

    def has_shrunk(self) -> bool:
        """Whether a revert has made an array smaller than `info` gave it."""
        infos = (array.refresh() for array in self._handles)
        return any(np.less(now.spec.shape, self._infos[now.id].spec.shape).any() for now in infos)

    def shape(self, info: _native.ArrayInfo) -> tuple[int, ...]:
        shape = self._resized.get(info.id) or shape_of(info.spec)
        return tuple(map(max, shape, self._grown_by_tickets.get(info.id, shape)))

    def expect_shape(self, info: _native.ArrayInfo) -> None:
        if info.id not in self._expected:
            self._expected.add(info.id)
            self.edits.expect_shape(info.id, info.shape_version)

    def expect_labels(self, info: _native.ArrayInfo) -> None:
        """The array may grow, but its steps must keep their labels."""
        self.edits.expect_labels(info.id, info.shape_version, info.restarts)

    def bind_to_labels(self) -> None:
        """Compares the values' labels, and makes the stored ones a condition, unless this commit
        appends to them."""
        for info in self.labels.run(self.edits if self.is_part else None):
            if not (info.id in self._resized and self.labels.writes(info)):
                self.expect_labels(info)

    def follow_shape(self, info: _native.ArrayInfo) -> None:
        if self._attempt < CHECKED_ATTEMPTS:
            self.expect_shape(info)

    def _ends(self, info: _native.ArrayInfo, axes: set[int]) -> tuple[int, ...]:
        """The shape for a key that counts from the end of `axes`. There -1 is the step just added,
        even if withdrawn ones follow that."""
        ends = list(self.shape(info))
        for axis in axes:
            if ends[axis] == info.spec.shape[axis]:
                ends[axis] = self._restart_stops.get((info.id, axis), ends[axis])
        return tuple(ends)

    def _plan(
        self, info: _native.ArrayInfo, shape: tuple[int, ...], key: Any, planner: Planner
    ) -> Plan:
        dtype = np.dtype(info.spec.dtype)
        plan = planner(key, Grid(shape, dtype.itemsize, check_points=check_write))
        check_write_size(math.prod(plan.buffer_shape) * dtype.itemsize, "write it in parts")
        if plan.key.follows_shape:
            self.follow_shape(info)
        return plan

    def _expect_ends(
        self,
        info: _native.ArrayInfo,
        shape: Sequence[int],
        axes: set[int],
        is_clipped: bool = False,
    ) -> None:
        """The other parts of the commit must agree on where the array ends along these."""
        if self._attempt < CHECKED_ATTEMPTS or self.is_part:
            ends = [length if at in axes else -1 for at, length in enumerate(shape)]
            self.edits.expect_ends(
                info.id, info.shape_version, ends, info.order_dim in axes, is_clipped
            )

    def _follow_run(self, session: Session, late: _native.ArrayInfo) -> None:
        """Grows a late variable with its run now, where the log would do so after all the edits."""
        dim, ref = late.spec.order, _native.reference(late.spec.name, late.id)
        coordinate = _native.find_coordinate(session.client, ref, dim, None)
        group = late.spec.name.rpartition("/")[0]
        for leader in [coordinate.info()] if coordinate else session.list(group, 1).arrays:
            if not leader.late and leader.spec.order == dim:
                axes = {leader.order_dim}
                self._expect_ends(leader, self._ends(leader, axes), axes)
                if (steps := self.shape(leader)[leader.order_dim]) > self.shape(late)[
                    late.order_dim
                ]:
                    self.resize(late, {dim: steps})
                return

    def _put(self, info: _native.ArrayInfo, plan: Plan, cells: Any) -> None:
        buffer = plan.buffer(cells, np.dtype(info.spec.dtype))
        self.labels.note_write(info, plan.boxes, buffer)
        if self.is_part and info.id in self._resized and buffer.size:
            steps, old = plan.boxes[:, info.order_dim], info.spec.shape[info.order_dim]
            if (starts := steps[steps[:, 1] > old, 0]).size:
                first = max(old, int(starts.min()))
                self.edits.expect_growth_from(info.id, info.shape_version, first)
        self.edits.write(info.id, plan.boxes, buffer)

    def write(self, info: _native.ArrayInfo, key: Any, cells: Any) -> None:
        """For cells that stand for nothing but themselves."""
        plan = self._plan(info, self.shape(info), key, plan_numpy)
        self._put(info, plan, Values(cells, info.spec).cells)

    def _suit(self, session: Session, info: _native.ArrayInfo, values: Values) -> None:
        """Makes the attributes that the values rely on a condition, unless the commit sets them."""
        if not (keys := values.needed_attributes):
            return
        # A part may get no second attempt.
        stored = (session.open_array(info).refresh() if self.is_part else info).spec
        spec, own = _native.ArraySpec(), self.attributes.get(info.id, {})
        spec.name, spec.dtype, spec.fill_value = stored.name, stored.dtype, stored.fill_value
        spec.attributes = attributes = stored.attributes | own
        values.suit(spec)
        self.edits.expect_attributes(info.id, "", {k: attributes.get(k, "") for k in keys - {*own}})

    def assign(
        self,
        session: Session,
        info: _native.ArrayInfo,
        key: Any,
        value: Any,
        planner: Planner = plan_numpy,
    ) -> None:
        """For a caller's value, which may have names and labels, or its `Values`."""
        shape, dims = self.shape(info), dims_of(info.spec)
        plan = self._plan(info, shape, key, planner)
        if at_ends := plan.key.from_end | plan.key.past_end:
            if info.late and info.order_dim in at_ends:
                self._follow_run(session, info)
            if (ends := self._ends(info, plan.key.from_end)) != shape:
                shape, plan = ends, self._plan(info, ends, key, planner)
            is_clipped = info.order_dim in plan.key.past_end and not plan.key.ranges[info.order_dim]
            self._expect_ends(info, shape, at_ends, is_clipped)
        values = value if isinstance(value, Values) else Values(value, info.spec)
        self._suit(session, info, values)
        if values.labelled:
            selected = plan.selected_axes(shape)
            axes = [{dims[dim]: at for dim, at in axis.items()} for axis in selected]
            values.check_dims(axes)
            picked = {dims[d]: at for d, at in plan.key.ranges.items() if d not in plan.key.lists}
            places = picked | {dim: at for axis in axes for dim, at in axis.items()}
            for labelled in values.labelled:
                self.labels.expect(session, info, places, labelled.indexes)
                if self.is_part:
                    self.labels.carry(session, info, labelled.others)
        self._put(info, plan, values.cells)

    def resize(
        self, info: _native.ArrayInfo, lengths: Mapping[str, int], follows: bool = False
    ) -> None:
        """A late variable that only `follows` its run must not fail the commit."""
        dims = dims_of(info.spec)
        if unknown := [dim for dim in lengths if dim not in dims]:
            raise ValueError(f"{info.spec.name!r} has no dimension {unknown[0]!r}, only {dims}")
        wanted = dict(zip(lengths, extents(lengths.values()), strict=True))
        if not follows:
            self.follow_shape(info)  # A check after the resize would see the resize itself.
        self._expected.add(info.id)
        self._resized[info.id] = tuple(map(wanted.get, dims, self.shape(info)))
        self.edits.resize(info.id, [wanted.get(dim, -1) for dim in dims], follows)

    def grow_unwritten(self, info: _native.ArrayInfo, lengths: Mapping[str, int]) -> None:
        """A resize that a user has asked for, whose new cells may stay as they are."""
        before = self.shape(info)
        self.resize(info, lengths)
        if self.shape(info) != before:
            _native.check_may_be_unwritten(info.spec)

    def append(
        self,
        session: Session,
        runs: Sequence[_native.GroupSteps],
        values: Mapping[int, Any],
        *,
        publish: bool = True,
        repeat_labels: bool = False,
    ) -> range:
        """Adds steps to the runs, and gives their indices in the first that has values. Those are
        one step or several, by the arrays' ids. The C++ client decides where they go."""
        dim, arrays = runs[0].dim, [run.arrays for run in runs]
        infos = {info.id: info for own in arrays for info in own}
        converted = {
            array: value
            if isinstance(value, Promised)
            else Values(value, infos[array].spec, exact=True)
            for array, value in values.items()
        }
        for array, value in converted.items():
            if isinstance(value, Values):
                self._suit(session, infos[array], value)
        cells = {array: self._steps(infos[array], dim, own) for array, own in converted.items()}
        counts = {
            infos[array].spec.name: steps.shape[infos[array].spec.dims.index(dim)]
            for array, steps in cells.items()
        }
        if len(set(counts.values())) != 1:
            raise ValueError(f"every array must get as many steps along {dim!r}, but got {counts}")
        given = {array: None if isinstance(c, Promised) else c for array, c in cells.items()}
        check_write_size(sum(c.nbytes for c in given.values() if c is not None), "append less")
        for array in given.keys() - self.judged_times:
            is_rough = _attributes.note(infos[array].spec.attributes, "rough")
            if is_rough and infos[array].spec.name.rpartition("/")[2] == dim:
                from upwell._exact_times import note_appended  # It brings in cftime.

                note_appended(session, self.edits, infos[array], values[array], cells[array])
        count = max(counts.values())
        ranges = _native.GroupSteps.append(
            runs, session.writer(), self.edits, count, given, publish, repeat_labels, self.upserts
        )
        indices = {
            info.id: range(steps.start, steps.stop)
            for of_run, steps in zip(arrays, ranges, strict=True)
            for info in of_run
        }
        is_restart = any(map(has_restarted, infos.values()))
        for info in infos.values():
            if not (added := indices[info.id]):
                continue
            self.appended.add(info.id)
            shape, axis = list(self.shape(info)), info.spec.dims.index(dim)
            spans = [range(length) for length in shape]
            spans[axis] = added
            if isinstance(own := converted.get(info.id), Promised):
                own.box = (*[slice(None)] * axis, *(slice(s.start, s.stop) for s in spans[axis:]))
            elif own is not None:
                boxes = np.array([[(span.start, span.stop, 1) for span in spans]])
                self.labels.note_write(info, boxes, cells[info.id])
                places = dict(zip(info.spec.dims, spans, strict=True))
                for labelled in own.labelled:
                    self.labels.expect(session, info, places, labelled.indexes)
            if is_restart:
                self._restart_stops[info.id, axis] = added.stop
            shape[axis] = max(shape[axis], added.stop)
            self._resized[info.id] = tuple(shape)
            self._expected.add(info.id)
        return next(steps for array, steps in indices.items() if array in values)

    def _steps(self, info: _native.ArrayInfo, dim: str, value: Values | Promised) -> Any:
        """`value` as whole steps of the array."""
        shape, axis = self.shape(info), info.spec.dims.index(dim)
        cells: Any = value if isinstance(value, Promised) else value.cells
        given_shape, is_one_step = cells.shape, cells.ndim == len(shape) - 1
        if isinstance(value, Values):
            value.check_dims([[d] for d in info.spec.dims if d != dim or not is_one_step])
        if is_one_step:
            cells = np.expand_dims(cells, axis)
        step_shape = shape[:axis] + shape[axis + 1 :]
        if cells.ndim != len(shape) or cells.shape[:axis] + cells.shape[axis + 1 :] != step_shape:
            raise ValueError(
                f"a step of {info.spec.name!r} along {dim!r} has shape {step_shape}, "
                f"so values of shape {given_shape} cannot be appended"
            )
        return (
            cells if isinstance(value, Promised) else np.ascontiguousarray(cells, info.spec.dtype)
        )


def commit(session: Session, build: Callable[[Draft], T]) -> T:
    """Commits what `build` puts in a draft, and returns its result."""
    client = session.writer()
    return send(session, build, lambda edits: client.commit(edits) if edits else None)[0]


@contextlib.contextmanager
def after_commit(done: str) -> Iterator[None]:
    """For work that follows a commit, where any other error would promise that nothing changed."""
    try:
        yield
    except Error as error:
        raise OutcomeUnknown(f"{done}, but could not be opened: {error}") from None


def prepare(session: Session, build: Callable[[Draft], object]) -> bytes:
    """Stages what `build` puts in a draft, and returns its ticket."""

    def build_part(draft: Draft) -> None:
        draft.is_part = True
        build(draft)

    return send(session, build_part, session.writer().prepare)[1]


def send(
    session: Session, build: Callable[[Draft], T], deliver: Callable[[_native.Transaction], U]
) -> tuple[T, U]:
    timeout_s, lost_s = session.endpoint.timeout_s, 0.0
    for attempt in itertools.count():
        draft, began = Draft(attempt), time.monotonic()
        try:
            result = build(draft)
            draft.bind_to_labels()
        except (IndexError, ValueError):
            if attempt:
                raise
            continue  # It may suit a newer shape.
        try:
            return result, deliver(draft.edits)
        except (ShapeChanged, OutOfRange) as error:
            if isinstance(error, OutOfRange) and not draft.has_shrunk():
                raise
            if lost_s >= timeout_s:
                break
        if attempt:
            took_s = time.monotonic() - began
            time.sleep(_jitter.uniform(0, min(took_s * 2**attempt, max(took_s, MAX_BACKOFF_S))))
        lost_s += min(time.monotonic() - began, timeout_s * TIMEOUT_SHARE_OF_A_TRY)
    raise Unavailable(
        f"other clients appended first for {timeout_s:g} s; nothing changed, so try again"
    )
