"""Announces the reads that a job is known to make, a window at a time."""

import functools
import itertools
import weakref
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Any

import numpy as np
import xarray as xr

from upwell import _native
from upwell._array import Array
from upwell._keys import frozen, frozen_keys
from upwell._streams import (
    MAX_DECLARED_BLOCKS,
    MAX_DECLARED_BOXES,
    is_worth_fetching_ahead,
    one_for_each_chunk,
)
from upwell._views.joined import Joined
from upwell._xarray.cells import Delivery, Read
from upwell._xarray.guards import only_for_speed
from upwell._xarray.layers import Layers, lazy_data, source_of
from upwell._xarray.view_cells import ViewDelivery

# The window starts small, so that a job begins at once, and grows with each step that is done.
FIRST_STEPS = 32
GROWTH_STEPS = 2

Selection = Mapping[Any, Any] | Iterable[Mapping[Any, Any]]
# An array with a `Read`, or a view's variable with what its `read` takes.
Reads = list[tuple[Array | Joined, Any]]

# The handles of this process by their tokens, which their copies in other processes share.
handles = weakref.WeakValueDictionary[str, Array]()


def reads_of(lazies: Iterable[Any]) -> Reads:
    """What loading these arrays of xarray's would read."""
    reads: Reads = []
    for lazy in lazies:
        if layers := Layers.of(lazy):
            if len((read := layers.cells.plan(layers.key)).plan.boxes):
                reads.append((layers.cells.handle, read))
        elif (view := Layers.of_view(lazy)) and isinstance(view.cells.variable, Joined):
            reads.append((view.cells.variable, view.cells.request(view.key)[0]))
    return reads


def _of_arrays(reads: Reads) -> list[tuple[Array, Read]]:
    return [(handle, read) for handle, read in reads if isinstance(handle, Array)]


def _delivery_for(handle: Array | Joined) -> Delivery | ViewDelivery:
    return Delivery(handle) if isinstance(handle, Array) else ViewDelivery(handle)


class Announcer:
    """Has the nodes load what is announced. With `deliver`, it is fetched into this process too,
    where ordinary reads find it. Whatever is unread when the announcer goes is withdrawn."""

    def __init__(self, *, deliver: bool) -> None:
        self._deliver, self._delivery = deliver, functools.cache(_delivery_for)
        self._announcement = functools.cache(_native.Announcement)

    def _to_nodes(self, reads: Reads) -> Iterator[tuple[Any, Any]]:
        """A stream tells the nodes of its next few dozen boxes, which may be less than a read."""
        for handle, read in _of_arrays(reads):
            if not self._deliver or len(read.plan.boxes) > 1:
                array = handle._native
                yield self._announcement(array), one_for_each_chunk(array, read.plan.boxes)

    def add(self, reads: Reads) -> None:
        for handle, read in reads if self._deliver else ():
            if isinstance(handle, Joined) or is_worth_fetching_ahead(read.plan, handle.dtype):
                self._delivery(handle).add(read)
        for announcement, boxes in self._to_nodes(reads):
            announcement.declare_boxes(boxes)

    def passed(self, reads: Reads) -> None:
        for announcement, boxes in self._to_nodes(reads):
            announcement.pass_boxes(len(boxes))


class Window:
    """Keeps the next steps of a job announced. Each step is a list of reads."""

    def __init__(self, steps: Iterable[Reads], *, deliver: bool) -> None:
        self._steps, self._announcer = iter(steps), Announcer(deliver=deliver)
        self._ahead, self._boxes = deque[Reads](), 0
        self._extend(FIRST_STEPS)

    def _extend(self, count: int) -> None:
        for _ in range(min(count, MAX_DECLARED_BLOCKS - len(self._ahead))):
            if self._boxes > MAX_DECLARED_BOXES or (reads := next(self._steps, None)) is None:
                return
            self._announcer.add(reads)
            self._ahead.append(reads)
            self._boxes += sum(len(read.plan.boxes) for _, read in _of_arrays(reads))

    def advance(self) -> None:
        """Says that one step is done."""
        self._announcer.passed(reads := self._ahead.popleft() if self._ahead else [])
        self._boxes -= sum(len(read.plan.boxes) for _, read in _of_arrays(reads))
        self._extend(1 + GROWTH_STEPS)


@only_for_speed
def _read_directly(variable: xr.Variable) -> None:
    if (source := source_of(lazy_data(variable))) is not None:
        variable._data = source.array


def _unchunked(data: Any) -> Any:
    """A copy whose variables are read directly, if dask would do no more than read them."""
    data = data.copy(deep=False)
    for variable in variables_of(data):
        _read_directly(variable)
    return data


def variables_of(data: xr.Dataset | xr.DataArray) -> list[xr.Variable]:
    if isinstance(data, xr.Dataset):
        return list(data.variables.values())
    return [data.variable, *data.coords.variables.values()]


def stream(data: Any, selections: Iterable[Mapping[Any, Any]]) -> Iterator[Any]:
    samples, coming = itertools.tee(map(_unchunked(data).isel, frozen_keys(selections)))
    window = Window((reads_of(map(lazy_data, variables_of(s))) for s in coming), deliver=True)

    def loaded() -> Iterator[Any]:
        for sample in samples:
            yield sample.copy(deep=False).load()  # The buffer of `tee` must not keep the cells.
            window.advance()

    return loaded()


# In a loader's worker, this brings the samples that it will be asked for next.
_worker = Announcer(deliver=True)


def _arrive(index: Any, coming: list[Read]) -> Any:
    _worker.add([(handles[read.token], read) for read in coming if read.token in handles])
    return index


class _Index(int):
    """A sample's number. It is pickled on its way to a worker, and takes along reads to come."""

    given: Any
    coming: list[Read]

    def __reduce__(self) -> tuple[Any, ...]:
        return _arrive, (self.given, self.coming)


class Sampler:
    """Gives the indices of another sampler, and announces what their samples will read."""

    def __init__(
        self,
        data: Any,
        sampler: Iterable[Any],
        select: Callable[[Any], Selection],
        batch_size: int,
        num_workers: int,
    ) -> None:
        self.sampler, self._data, self._select = sampler, _unchunked(data), select
        # A loader deals out batches in turn, so a worker's next sample is this many places on.
        self._turn = batch_size * num_workers

    def __len__(self) -> int:
        return len(self.sampler)  # type: ignore[arg-type]

    def set_epoch(self, epoch: int) -> None:
        self.sampler.set_epoch(epoch)  # type: ignore[attr-defined]

    def _reads(self, index: Any) -> Reads:
        selected = self._select(frozen(index))
        parts = map(self._data.isel, [selected] if isinstance(selected, Mapping) else selected)
        return reads_of(lazy_data(v) for part in parts for v in variables_of(part))

    def __iter__(self) -> Iterator[Any]:
        indices, planned = itertools.tee(frozen_keys(self.sampler))
        for_nodes, for_workers = itertools.tee(map(self._reads, planned))
        window = Window(for_nodes, deliver=not self._turn)
        first_turn = list(itertools.islice(for_workers, self._turn))
        for place, index in enumerate(indices):
            reads = [*first_turn[place : place + 1], next(for_workers, [])]
            if self._turn and (type(index) is int or isinstance(index, np.integer)):
                sent = _Index(index)
                sent.given, sent.coming = index, [r for part in reads for _, r in _of_arrays(part)]
                yield sent
            else:  # No other key can carry reads along, and still be itself.
                yield index
            window.advance()
        self._last = window  # The loader has yet to read its last batches.
