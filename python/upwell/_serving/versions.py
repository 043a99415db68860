"""Keeps an address to one version of each cell, and finds the address that is good now.

A client makes one read in many requests, and none says which read it belongs to. So the log is told
of steps before they are given out, and notes any later change to them. See
log/datasets/write_marks.h.
"""

import contextlib
import functools
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from upwell import _native
from upwell._catalog import Contents, join
from upwell._files.gathering import with_coordinates
from upwell._native import RangeSet
from upwell._serving.addresses import Address, Outdated
from upwell._serving.views import PLAIN_TEXT, Query, Reply, Steps, count_in, fetch_dated
from upwell._steps import withdrawn_steps
from upwell._views.codings import Coding
from upwell._views.parts import Field
from upwell.errors import InvalidArgument, NotFound, OutOfRange, Unavailable

MAX_NOTES_PER_COMMIT = 100  # A reader's change may take 4 KiB.
MAX_RUNS_AT_OPENING = 8  # Of one array. Earlier ones are joined.

_Note = tuple[int, int, int, bool, int]  # As in `edit::NoteServed`.


def _writes(info: _native.ArrayInfo) -> _native.WriteInfo:
    if info.writes is None:
        raise Unavailable("this server needs 0.5.0 on every node; until then, use 0.4.0's")
    return info.writes


def _served(address: Address, info: _native.ArrayInfo) -> _native.ServedInfo:
    return _writes(info).published if address.published else _writes(info).newest


def _covers(runs: Iterable[_native.Range], steps: range) -> bool:
    return sum(count_in(steps, range(run.start, run.stop)) for run in runs) == len(steps)


@dataclass(frozen=True)
class Shown:
    """An array as an address of the present shows it."""

    address: Address
    info: _native.ArrayInfo
    steps: Steps

    @property
    def length(self) -> int:
        """The stored step at which the shape that it shows ends."""
        shape = replace(self.steps, first=0).shape(self.info)
        return shape[self.info.order_dim] if shape else 1

    @property
    def follows_steps(self) -> bool:
        return self.steps.axis(self.info) == self.info.order_dim

    def _check_none_is_to_come(self, steps: range) -> None:
        """Its write would end the address for everybody, which the public may not bring about."""
        info = self.info
        if info.spec.scalar or info.id in self.steps.labels:  # Such as a grid mapping, or times.
            return
        to_come = _native.withheld_steps(info)
        if not self.follows_steps:
            to_come -= _native.written_steps(info)
        if any(count_in(steps, run) for run in to_come.spans):
            raise OutOfRange(f"{info.spec.name!r} has yet to write and publish some of those steps")

    def settled(self) -> list[range]:
        """The steps that a model is not expected to write. They count as served from an opening
        on, so that no client gets one variable from before an overwrite and one from after it."""
        info, stop = self.info, self.length
        if self.address.hides_unpublished and info.id in self.steps.labels:
            return [range(stop)]
        steps = RangeSet(0, stop) & _native.written_steps(info) & _native.standing_steps(info)
        if info.published or (self.address.withholds and self.follows_steps):
            steps -= _native.withheld_steps(info)
        runs = steps.spans
        if len(runs) > MAX_RUNS_AT_OPENING:
            runs[: 1 - MAX_RUNS_AT_OPENING] = [range(runs[-MAX_RUNS_AT_OPENING].stop)]
        return runs

    def asked(self, taken: Sequence[range]) -> list[range]:
        """The steps to note for a read of those stored indices."""
        if not all(taken):
            return []
        info, steps = self.info, taken[self.info.order_dim] if taken else range(1)
        if self.address.hides_unpublished:
            # A chunk may reach past the shape, where no client looks.
            steps = range(steps.start, min(steps.stop, self.length), steps.step)
            if self.address.withholds:
                self._check_none_is_to_come(steps)
            is_its_own = not info.late and self.follows_steps
            if is_its_own and self.address.snapshot is None and not _covers(info.published, steps):
                raise OutOfRange(f"{info.spec.name!r} has not published some of those steps")
        return [range(steps[0], steps[-1] + 1)] if steps else []


def _new_notes(
    address: Address, info: _native.ArrayInfo, runs: list[range], opened_levels: int
) -> list[_Note]:
    known = _served(address, info)
    new = [steps for steps in runs if steps and not _covers(known.steps, steps)]
    new = new or [range(0)] * (opened_levels > known.opened_levels)
    return [(info.id, steps.start, steps.stop, address.published, opened_levels) for steps in new]


def _commit(query: Query, notes: list[_Note]) -> None:
    for first in range(0, len(notes), MAX_NOTES_PER_COMMIT):
        query.check_may_commit()
        change = _native.Transaction()
        for note in notes[first : first + MAX_NOTES_PER_COMMIT]:
            change.note_served(*note)
        query.session.client.commit(change)


def note_served(query: Query, given: Iterable[tuple[_native.ArrayInfo, list[range]]]) -> bool:
    """Call before the steps are read, and after `check_unchanged` with the same listing. Gives
    whether any were new. They may then have changed unseen, so the listing is of no more use."""
    if query.address.snapshot is not None:
        return False
    notes = [note for info, runs in given for note in _new_notes(query.address, info, runs, 0)]
    _commit(query, notes)
    return bool(notes)


def note_opened(query: Query, arrays: Iterable[Shown], tree: str | None = None) -> None:
    """`tree` is the group that was opened, if the arrays lie in several below it."""
    if query.address.snapshot is not None:
        return
    notes = []
    for one in arrays:
        levels = 1 + (one.info.spec.name.removeprefix(tree).count("/") if tree else 0)
        notes += _new_notes(query.address, one.info, one.settled(), levels)
    with contextlib.suppress(NotFound):  # One has gone since the listing, which ends the address.
        _commit(query, notes)


def _arrays(query: Query, address: Address, found: Contents) -> Iterator[_native.ArrayInfo]:
    if address.protocol == "dap":
        found = with_coordinates(query.session, replace(found, groups={}))[0]
    return (info for _, group in found.walk() for info in group.arrays.values())


def address_now(query: Query, kind: Address, found: Contents) -> Address:
    """That kind of address for all of `found` as it is now. It is the plain one, if that holds."""
    first = None if kind.first is None else Steps.of(found, kind).first_kept
    now = replace(kind.of_dataset(found.name), at=found.reused_at, first=first, life=found.life)
    if now.snapshot is not None:
        return now
    served = [_served(now, info) for info in _arrays(query, now, found)]
    ends = [one.changed_at for one in served] + [old.until for one in served for old in one.limits]
    if now.hides_unpublished:  # The next write would end an address from before a withdrawal.
        ends += [one.former_until for one in served]
    return replace(now, at=max(now.at, *ends, 0))


def _ended(query: Query, found: Contents, why: str) -> Outdated:
    return Outdated(why, address_now(query, query.address, found))


def check_meaning(query: Query, found: Contents) -> None:
    """Raises unless `found` is the dataset that the address has always shown."""
    if found.life != query.address.life:
        raise _ended(
            query, found, "the cluster has been recovered, and no address outlasts a recovery"
        )
    if found.reused_at > query.address.at:
        raise _ended(
            query,
            found,
            f"{found.name!r} has been replaced, or its dates or units have changed, and an "
            "address never shows another dataset",
        )


def check_unchanged(query: Query, found: Contents, info: _native.ArrayInfo) -> None:
    """Call before a read and after it, each with a new listing. `info` is one of `found`'s."""
    if query.address.snapshot is not None:
        return
    if query.address.at > _writes(info).as_of:  # It would outlast the writes until then.
        raise InvalidArgument(
            f"the cluster has no version {query.address.at} yet; ask /current for the address"
        )
    if _served(query.address, info).changed_at > query.address.at:
        raise _ended(
            query,
            found,
            f"cells of {info.spec.name!r} have changed, and an address never shows two versions",
        )


def check_masked_alike(
    query: Query,
    found: Contents,
    info: _native.ArrayInfo,
    taken: Sequence[range],
    cells: NDArray[Any],
) -> None:
    """Raises if a new valid range has changed the value of one of these cells, which were read at
    those stored indices. `found` is of the present, and `info` may be of a snapshot before it."""
    live = next(own for own in found.arrays.values() if own.id == info.id)
    if query.address.snapshot is not None or not (limits := _served(query.address, live).limits):
        return
    steps = taken[info.order_dim] if taken else range(1)
    rows = np.moveaxis(np.atleast_1d(cells), info.order_dim, 0)
    distinct, coding = functools.cache(lambda n: np.unique(rows[:n])), Coding.of(Field(info))
    for old in limits:
        if old.until > query.address.at and coding.masks_otherwise(
            distinct(count_in(steps, range(old.stop))), [text or None for text in old.texts]
        ):
            raise _ended(query, found, f"a new valid range has changed cells of {info.spec.name!r}")


def without_unpublished(query: Query, found: Contents, shown: Shown, steps: range) -> range:
    """Those of a chunk's steps whose cells the public gets. The rest lie past its shape, and go as
    fill. Raises if a client may know a shape that had them."""
    info, stop = shown.info, shown.steps.end
    if shown.follows_steps:
        stop = max([stop, *(run.stop for run in info.published if run.start <= stop)])
    rest = range(min(stop, steps.stop), steps.stop)
    was_shown = any(count_in(rest, run) for run in withdrawn_steps(info).spans)
    if was_shown and _served(query.address, info).former_until > query.address.at:
        raise _ended(query, found, f"steps of {info.spec.name!r} have been withdrawn")
    return range(steps.start, rest.start)


def current(query: Query) -> Reply:
    found = fetch_dated(query.session, query.address.dataset)
    return Reply(PLAIN_TEXT, [f"{address_now(query, query.address, found)}\n".encode()])


def index(query: Query) -> Reply:
    """A line for each array and group directly in a group, with its addresses."""
    group, lines = Contents.fetch(query.session, query.address.dataset, levels=1), []
    zarr, dap, gdal = (replace(query.address, protocol=kind) for kind in ("zarr", "dap", "gdal"))
    for name in sorted([*group.groups, *group.arrays]):
        path = group.name if group.lone else join(group.name, name)
        with contextlib.suppress(NotFound):  # It has gone meanwhile.
            found = fetch_dated(query.session, path)
            window = replace(dap, published=True, first=0)
            kinds = [address_now(query, kind, found) for kind in (zarr, dap, window, gdal)]
            kinds += [replace(query.address, path=path, at=0, life=0)] * (not found.lone)
            lines.append("  ".join(map(str, kinds)) + "\n")
    return Reply(PLAIN_TEXT, ["".join(lines).encode()])
