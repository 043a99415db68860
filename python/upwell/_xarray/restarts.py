"""Keeps a dataset that is open from getting the cells of a step that has since got another time."""

from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from upwell import _native
from upwell._array import Array
from upwell._catalog import Contents
from upwell._steps import kept_runs
from upwell.errors import Dropped, InvalidArgument, NotFound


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
class RestartGuard:
    """For one variable. Labels are read again only if the model has restarted."""

    labels: _Labels
    axis: int
    seen: tuple[int, NDArray[np.bool_] | None]  # The restarts, and the labels that had changed.

    def check(self, info: _native.ArrayInfo, key: tuple[Any, ...]) -> None:
        """Call after reading `key`, with an `info` that has every restart before those cells."""
        restarts, changed = self.seen
        steps = key[self.axis]
        if info.restarts != restarts or self._is_withdrawn(info, steps):
            changed = self.labels.changed()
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


class RestartGuards:
    """Makes the guards of a tree. Give it each group after those above it."""

    def __init__(self, root: Contents) -> None:
        self._labels: dict[str, _Labels] = {}  # By group.
        try:
            self._dim: str | None = _native.GroupSteps.of(root.listing(), "").dim
        except (NotFound, InvalidArgument):  # Nothing says along which dimension it might restart.
            self._dim = None

    def of(self, group: Contents, arrays: dict[str, Array]) -> dict[str, RestartGuard]:
        dim = self._dim
        if dim is None or group.lone or not group.sizes().get(dim):
            return {}
        along = group.along(dim)
        own = [name for name in sorted(group.labels(dim)) if along[name].spec.dims[0] == dim]
        own = [name for name in own if along[name].order_dim == 0]
        if own:
            name = dim if dim in own else own[0]
            self._labels[group.name] = _Labels(arrays[name], along[name])
        above = group.name
        while above and above not in self._labels:
            above = above.rpartition("/")[0]
        labels = self._labels.get(above)
        if labels is None or labels._length != group.sizes()[dim]:
            return {}
        return {
            name: RestartGuard(labels, info.spec.dims.index(dim), (info.restarts, None))
            for name, info in along.items()
        }
