"""Keeps a dataset or view that is open from giving cells under other labels, units or packing than
their own, and from giving steps as published that no longer are.

The log counts each such change as a restart of the array (see log/datasets/relabelling.h), and
every read brings that count. So a guard asks `still_valid` only when it has risen.
"""

import contextlib
import itertools
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass, field, fields
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from upwell import _native
from upwell._files.packing import LIMITS
from upwell._fills import fill_means_missing
from upwell._session import Session
from upwell.errors import Dropped

# A read that meets so many changes in a row is made in a snapshot, or it might never end.
MAX_LIVE_READS = 3

Limits = tuple[str | None, ...]  # The stored attributes of `LIMITS`.
# Whether the cells that were read would have other values under those limits.
Remasked = Callable[[Limits], bool]
# By dimension: an index, a slice without negative ends, a range, or many indices. Others are whole.
Selection = Mapping[str, Any]

# Orders the beginnings of this process's reads among the findings of its guards.
tick = itertools.count(1).__next__


def limits_of(attributes: Mapping[str, str]) -> Limits:
    return tuple(map(attributes.get, LIMITS))


def opened_label(
    info: _native.ArrayInfo, cells: NDArray[Any] | None, has_generation: bool
) -> _native.OpenedArray:
    """A coordinate, bounds or a map projection. It keeps only a digest of any `cells`."""
    spec = info.spec
    fill_is_a_label = spec.name.rpartition("/")[2] in spec.dims or not fill_means_missing(spec)
    stored = b"" if cells is None else cells.tobytes()
    return _native.OpenedArray(info, has_generation, fill_is_a_label, stored)


def _meets(taken: Any, edges: list[int]) -> bool:
    if isinstance(taken, slice):
        taken = np.arange(taken.start, -1 if taken.stop is None else taken.stop, taken.step)
    return bool((np.searchsorted(edges, taken, "right") % 2).any())


class _Fault(NamedTuple):
    """Why some cells cannot be given."""

    what: str
    where: Mapping[str, list[int]]  # The start and stop of each run. Other dimensions are whole.
    limits: Limits = ()  # A new valid range, which spares the cells that it masks as the old did.

    @classmethod
    def of(cls, cells: _native.StaleCells) -> "_Fault":
        runs = cells.where.items()
        return cls(cells.why, {d: [n for r in own for n in (r.start, r.stop)] for d, own in runs})

    def meets(self, taken: Selection, remasked: Remasked | None = None) -> bool:
        if self.limits and remasked:
            return remasked(self.limits)
        return all(dim not in taken or _meets(taken[dim], own) for dim, own in self.where.items())


class _Finding(NamedTuple):
    restarts: tuple[int, ...]  # Of the array, and of the others that it goes by.
    faults: tuple[_Fault, ...]
    unsettled: tuple[_Fault, ...]  # Their labels may change without a further restart.

    @classmethod
    def of(cls, found: _native.Validity, *others: _Fault) -> "_Finding":
        faults = (*map(_Fault.of, found.stale), *others)
        return cls(tuple(found.restarts), faults, tuple(map(_Fault.of, found.unsettled)))


@dataclass(slots=True, eq=False)
class Guard:
    """For one array of the present. It is thread-safe, and pickles."""

    session: Session
    variable: _native.OpenedArray
    labels: tuple[_native.OpenedArray, ...]
    leaders: tuple[_native.OpenedArray, ...]  # It shows only the steps that these had published.
    part: str = ""  # In a view, the path of its cycle and member, which label its cells.
    limits: Limits = ()  # In a view that unpacks its cells, and masks by these.
    _last: tuple[_Finding, int] | None = field(default=None, init=False)  # With its tick.

    @classmethod
    def of(
        cls,
        session: Session,
        info: _native.ArrayInfo,
        labels: tuple[_native.OpenedArray, ...],
        leaders: Mapping[str, _native.ArrayInfo | None],
    ) -> "Guard":
        """`leaders` has the dimensions along which only published steps show, each with an array
        that decides which those are."""
        variable, deciding = _native.OpenedArray(info), []
        for dim, leader in leaders.items():
            is_own = info.spec.order == dim
            if is_own or (info.late and dim in info.spec.dims):
                deciding.append(variable)
            if leader and leader.id != info.id and not (is_own and variable.leads):
                deciding.append(_native.OpenedArray(leader))
        return cls(session, variable, labels, tuple(deciding))

    def __reduce__(self) -> tuple[Any, ...]:
        return Guard, tuple(getattr(self, own.name) for own in fields(self) if own.init)

    @property
    def array(self) -> int:
        return self.variable.id

    def holds(
        self, taken: Selection, began: int, restarts: int, remasked: Remasked | None = None
    ) -> bool:
        """Whether cells that were just read may be used. If not, read them again. It raises if they
        cannot be given. `began` is a `tick` from before the read, and `restarts` at least those
        that came before the cells."""
        last, since = self._last or self._first()
        is_same = (restarts, *self._restarts_of_leaders(self.session)) == last.restarts
        doubts = (*last.faults, *last.unsettled)
        if is_same and not any(doubt.meets(taken, remasked) for doubt in doubts):
            return since < began
        name, now = self._look(self.session)
        self._last = now, since if now[:2] == last[:2] else tick()
        _refuse(name, now.faults, taken, remasked)
        return is_same and now[:2] == last[:2] and since < began

    def check_in(self, frozen: Session, taken: Selection, remasked: Remasked | None = None) -> None:
        """Raises unless those cells of a snapshot can be given."""
        own = frozen.open_array(self.array).info()
        last, _ = self._last or self._first()
        if last != ((own.restarts, *self._restarts_of_leaders(frozen)), (), ()):
            _refuse(own.spec.name, self._look(frozen)[1].faults, taken, remasked)

    def _first(self) -> tuple[_Finding, int]:
        """Most variables are never read, so an opening does not wait for this."""
        first = _Finding.of(_native.valid_at_first(self.variable, self.labels, self.leaders)), 0
        self._last = self._last or first
        return first

    def _restarts_of_leaders(self, session: Session) -> list[int]:
        others = (leader.id for leader in self.leaders if leader is not self.variable)
        return [session.open_array(array).info().restarts for array in others]

    def _look(self, session: Session) -> tuple[str, _Finding]:
        opening = self.variable, self.labels, self.leaders
        found = _native.still_valid(session.client, *opening, session.snapshot)
        spec, faults = found.variable.spec, []
        if _is_in_another_part(session, spec.name, self.part):
            faults.append(_Fault("its cycle or member has got another name", {}))
        if self.limits and self.limits != (limits := limits_of(spec.attributes)):
            faults.append(_Fault("its valid range changed", {}, limits))
        return spec.name, _Finding.of(found, *faults)


def _is_in_another_part(session: Session, name: str, part: str) -> bool:
    """One that has merely been put aside is still the forecast of its old date."""
    old, groups = part.split("/")[1:], name.split("/")[:-1]
    if (depth := len(groups) - len(old)) < 1 or groups[depth:] == old:
        return False
    root, *paths = ("/".join(groups[:stop]) for stop in range(depth, len(groups) + 1))
    listing = session.list(root, levels=len(old))
    parts = {f"{root}/{cycle.name}" for cycle in _native.cycles_of(listing)}
    parts.update(*(own for own, _ in _native.members_of_each(listing, [root, paths[0]])))
    steps = zip(paths, groups[depth:], old, strict=True)
    return any(path in parts and now != then for path, now, then in steps)


def _refuse(
    name: str, faults: Iterable[_Fault], taken: Selection, remasked: Remasked | None
) -> None:
    for fault in faults:
        if fault.meets(taken, remasked):
            raise Dropped(
                f"these cells of {name!r} are not the ones that were opened, since {fault.what}; "
                "open it again"
            )


@contextlib.contextmanager
def one_version(session: Session, group: str, array: int = 0) -> Iterator[Session]:
    """A snapshot of a group, or else of an array, that lasts for the block."""
    frozen = session.frozen(0 if group else array, group, None)
    try:
        yield frozen
    finally:
        frozen.leave()
