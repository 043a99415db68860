"""Keeps a dataset that is open from getting the cells of a step that has since got another time, or
that it shows as published and that no longer is."""

from collections.abc import Collection, Mapping
from dataclasses import dataclass, field
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from upwell import _native
from upwell._array import Array
from upwell._catalog import Contents
from upwell._fills import cf_attrs, has_time_units
from upwell._steps import kept_runs, stale_steps
from upwell.errors import Dropped

T = TypeVar("T")

# Labels are kept, and sent to dask's workers. A longer axis that holds no times and orders no
# variable is taken for a mesh, along which nothing restarts.
MAX_IDLE_LABELS = 100_000


def _indices(steps: Any, length: int) -> Any:
    return np.arange(*steps.indices(length)) if isinstance(steps, slice) else np.asarray(steps)


def _are_in(steps: Any, runs: Collection[tuple[int, int]]) -> Any:
    return np.any([(start <= steps) & (steps < stop) for start, stop in runs], axis=0)


def _withdrawn(info: _native.ArrayInfo) -> list[tuple[int, int]]:
    return [(run.start, run.stop) for run in info.withdrawn]


def _published(info: _native.ArrayInfo) -> list[tuple[int, int]]:
    return [(run.start, run.stop) for run in info.published]


class _Labels:
    """One array that labels steps, as it was when the dataset was opened."""

    def __init__(self, array: Array, info: _native.ArrayInfo, read: NDArray[Any] | None) -> None:
        self.array, self._length = array, info.spec.shape[0]
        self._opened = self._read(info) if read is None else read.view(np.uint8)

    def _read(self, info: _native.ArrayInfo) -> NDArray[np.uint8]:
        labels = np.zeros((self._length, *info.spec.shape[1:]), self.array.dtype)
        for run in kept_runs(info):
            labels[run] = self.array[min(run.start, self._length) : min(run.stop, self._length)]
        return labels.view(np.uint8)

    def changed(self) -> NDArray[np.bool_]:
        """For each step. A label that has been dropped is taken to be the same."""
        info = self.array._native.refresh()
        differs = (self._read(info) != self._opened).reshape(self._length, -1).any(axis=1)
        for run in info.dropped:
            differs[run.start : run.stop] = False
        return np.asarray(differs)


@dataclass
class _AxisGuard:
    labels: list[_Labels]
    axis: int
    seen: tuple[int, NDArray[np.bool_] | None]  # The restarts, and the labels that had changed.

    def check(self, info: _native.ArrayInfo, key: tuple[Any, ...]) -> None:
        restarts, changed = self.seen
        steps = key[self.axis]
        if info.restarts != restarts or self._is_withdrawn(info, steps):
            changed = np.any([label.changed() for label in self.labels], axis=0)
            self.seen = info.restarts, changed if changed.any() else None
        if changed is not None and changed[steps].any():
            raise Dropped(
                f"a step of {info.spec.name!r} was withdrawn after this dataset was opened, and "
                f"now has another {info.spec.dims[self.axis]!r}; open the dataset again"
            )

    def _is_withdrawn(self, info: _native.ArrayInfo, steps: Any) -> bool:
        if self.axis != info.order_dim or not (runs := _withdrawn(info)):
            return False
        return bool(_are_in(_indices(steps, info.spec.shape[self.axis]), runs).any())


class _PublishedGuard:
    """Goes by the steps of one array, which is the variable itself or one beside it."""

    def __init__(self, array: Array, opened: _native.ArrayInfo, axis: int, is_read: bool) -> None:
        self.array, self._axis = array, axis
        self._is_current = is_read and not opened.late  # A read brings only news of restarts.
        self._withdrawn, self._stale = _withdrawn(opened), stale_steps(opened)
        self._published, self._restarts = _published(opened), opened.restarts

    def check(self, name: str, key: tuple[Any, ...]) -> None:
        info = self.array._native.info() if self._is_current else self.array._native.refresh()
        if not (runs := _withdrawn(info)) and info.restarts == self._restarts:
            return
        steps = _indices(key[self._axis], info.spec.shape[info.order_dim])
        withdrawn = _are_in(steps, runs) & ~_are_in(steps, self._withdrawn)
        # A revert unpublishes steps without withdrawing them.
        reverted = _are_in(steps, self._published) & ~_are_in(steps, _published(info))
        stale = np.isin(steps, stale_steps(info)) & ~np.isin(steps, self._stale)
        if (withdrawn | reverted | stale).any():
            raise Dropped(
                f"a step of {name!r} was withdrawn after this dataset was opened with "
                "published=True; open the dataset again"
            )


@dataclass
class RestartGuard:
    """For one variable. Labels are read again only if the model has restarted."""

    axes: list[_AxisGuard] = field(default_factory=list)
    published: list[_PublishedGuard] = field(default_factory=list)

    def restarts(self) -> list[int]:
        """If these differ before a read and after its check, it may have met a step that was
        withdrawn and is published again."""
        return [guard.array._native.info().restarts for guard in self.published]

    def check(self, info: _native.ArrayInfo, key: tuple[Any, ...]) -> None:
        """Call after reading `key`, with an `info` that has every restart before those cells."""
        for axis in self.axes:
            axis.check(info, key)
        for guard in self.published:
            guard.check(info.spec.name, key)


class RestartGuards:
    """Makes the guards of a tree. Give it each group after those above it."""

    def __init__(self, read: Mapping[int, NDArray[Any]]) -> None:
        """`read` has the cells of some coordinates, by their ids."""
        self._read = read
        self._labels: dict[tuple[str, str], list[_Labels]] = {}  # By group and dimension.
        self._leaders: dict[tuple[str, str], tuple[Array, _native.ArrayInfo] | None] = {}

    def of(self, group: Contents, arrays: dict[str, Array]) -> dict[str, RestartGuard]:
        guards: dict[str, RestartGuard] = {}
        for dim in group.own_dims():
            self._labels[group.name, dim], self._leaders[group.name, dim] = [], None
        for dim, length in {} if group.lone else group.sizes().items():
            labels = self._labels_of(group, arrays, dim) if length else []
            if not labels or labels[0]._length != length:
                continue
            for name, info in group.along(dim).items():
                axis = _AxisGuard(labels, info.spec.dims.index(dim), (info.restarts, None))
                guards.setdefault(name, RestartGuard()).axes.append(axis)
        return guards

    def keep_published(
        self, group: Contents, arrays: dict[str, Array], dim: str, guards: dict[str, RestartGuard]
    ) -> None:
        """Call once the dataset is decoded, so that a restart fails reads and not the opening."""
        along, labels = group.along(dim), group.labels(dim)
        leaders = [n for n, info in along.items() if info.spec.order == dim and not info.late]
        if leaders:
            first = min(leaders, key=labels.__contains__)
            self._leaders[group.name, dim] = arrays[first], along[first]
        leader = _nearest(self._leaders, group.name, dim)
        for name in along.keys() - {dim}:  # xarray has yet to load the index.
            info, found = along[name], guards[name].published
            axis = info.spec.dims.index(dim)
            if info.spec.order == dim:
                found.append(_PublishedGuard(arrays[name], info, axis, is_read=True))
            if leader and name not in leaders:
                found.append(_PublishedGuard(*leader, axis, is_read=False))

    def _labels_of(self, group: Contents, arrays: dict[str, Array], dim: str) -> list[_Labels]:
        """Its own, or else those of the nearest group above."""
        along, named = group.along(dim), group.labels(dim)
        ordered = {name for name, info in along.items() if info.spec.order == dim}
        has_inner_groups = bool(group.groups)
        is_short = group.sizes()[dim] <= MAX_IDLE_LABELS
        has_times = any(has_time_units(cf_attrs(along[name].spec)) for name in named)
        may_restart = ordered - named or has_inner_groups or has_times or is_short
        own = [
            _Labels(arrays[name], along[name], self._read.get(along[name].id))
            for name in (named & ordered if may_restart else ())
            if along[name].order_dim == 0 and len(along[name].spec.dims) <= 2
        ]
        if own:
            self._labels[group.name, dim] = own
        return _nearest(self._labels, group.name, dim) or []


def _nearest(found: dict[tuple[str, str], T], group: str, dim: str) -> T | None:
    while group and (group, dim) not in found:
        group = group.rpartition("/")[0]
    return found.get((group, dim))
