"""Keeps a dataset that is open from getting the cells of a step that has since got another time."""

from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from upwell import _native
from upwell._array import Array
from upwell._catalog import Contents
from upwell._steps import kept_runs
from upwell.errors import Dropped


class _Labels:
    """One array that labels steps, as it was when the dataset was opened."""

    def __init__(self, array: Array, info: _native.ArrayInfo) -> None:
        self.array, self._length = array, info.spec.shape[0]
        self._opened = self._read(info)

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
        if self.axis != info.order_dim or not (runs := info.withdrawn):
            return False
        if isinstance(steps, slice):
            steps = np.arange(*steps.indices(info.spec.shape[self.axis]))
        return any(np.any((run.start <= steps) & (steps < run.stop)) for run in runs)


@dataclass
class RestartGuard:
    """For one variable. Labels are read again only if the model has restarted."""

    axes: list[_AxisGuard]

    def check(self, info: _native.ArrayInfo, key: tuple[Any, ...]) -> None:
        """Call after reading `key`, with an `info` that has every restart before those cells."""
        for axis in self.axes:
            axis.check(info, key)


class RestartGuards:
    """Makes the guards of a tree. Give it each group after those above it."""

    def __init__(self) -> None:
        self._labels: dict[tuple[str, str], list[_Labels]] = {}  # By group and dimension.

    def of(self, group: Contents, arrays: dict[str, Array]) -> dict[str, RestartGuard]:
        guards: dict[str, RestartGuard] = {}
        for dim, length in {} if group.lone else group.sizes().items():
            labels = self._labels_of(group, arrays, dim) if length else []
            if not labels or labels[0]._length != length:
                continue
            for name, info in group.along(dim).items():
                axis = _AxisGuard(labels, info.spec.dims.index(dim), (info.restarts, None))
                guards.setdefault(name, RestartGuard([])).axes.append(axis)
        return guards

    def _labels_of(self, group: Contents, arrays: dict[str, Array], dim: str) -> list[_Labels]:
        """Its own, or else those of the nearest group above."""
        along, named = group.along(dim), group.labels(dim)
        ordered = {name for name, info in along.items() if info.spec.order == dim}
        has_inner_groups = any(path for path, _ in group.walk())
        own = [
            _Labels(arrays[name], along[name])
            for name in (named & ordered if ordered - named or has_inner_groups else ())
            if along[name].order_dim == 0 and len(along[name].spec.dims) <= 2
        ]
        if own:
            self._labels[group.name, dim] = own
        above = group.name
        while above and (above, dim) not in self._labels:
            above = above.rpartition("/")[0]
        return self._labels.get((above, dim), [])
