"""A handle to one array."""

import contextlib
import functools
import itertools
import math
import uuid
import weakref
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass
from datetime import timedelta
from numbers import Number
from typing import Any, NoReturn, Self

import numpy as np
from numpy.typing import DTypeLike, NDArray

from upwell import _interrupts, _native, _persisting, _reading, _reducing, _streams, _weighing
from upwell._attributes import Attributes
from upwell._commit import Draft, after_commit, commit
from upwell._dates import DatesOrSteps, as_steps
from upwell._declaring import checked_count, is_finished
from upwell._fills import fill_of
from upwell._history import keep_history
from upwell._indexing import Planner, plan_numpy, plan_outer, plan_points
from upwell._layouts import Layout, layout_chunks
from upwell._session import Session, Unreached
from upwell._spec import Chunks, dims_of, extents, shape_of
from upwell._stats import ReaderStats
from upwell._steps import checked_step, kept_runs, steps_to_drop, wait_limit
from upwell.errors import Dropped, Error, NotFound

# Copies of one pickled handle are one reader in each process, so the prefetcher sees their sweep.
MAX_SHARED_HANDLES = 1024

_NOT_ITS_CELLS = "a handle is not its cells; compare array[...] instead"


class Array:
    """An array in a cluster, indexed as in NumPy. Each handle is one reader to the prefetcher.

    Handles are thread-safe, work after a fork, and pickle without secrets. In a `with` block, the
    handle of a snapshot without a name releases it at the end.
    """

    def __init__(self, session: Session, native: _native.Array) -> None:
        self._session, self._native = session, native
        self._token = uuid.uuid4().hex
        spec = native.info().spec
        self.dtype: np.dtype[Any] = np.dtype(spec.dtype)
        self.dims = dims_of(spec)
        self.ndim = len(self.dims)
        self.chunks: tuple[int, ...] = tuple(spec.chunks[: self.ndim])
        self.order: str | None = spec.order if self.ndim else None
        self.partition: tuple[str, ...] = tuple(spec.partition) if self.ndim else ()
        self.fill_value = fill_of(spec)
        self.codec: str = spec.codec
        self.keep_bits: int | None = spec.keep_bits

    @property
    def name(self) -> str:
        """What it is called now, which asks the cluster. Once it is deleted, its last name."""
        with contextlib.suppress(NotFound):
            self._native.refresh()
        return self._last_name

    @property
    def _last_name(self) -> str:
        return self._native.info().spec.name

    @property
    def _ref(self) -> str:
        """As `Contents.ref`."""
        return _native.reference(self._last_name, self._native.info().id)

    @property
    def shape(self) -> tuple[int, ...]:
        """Asks the cluster, so it includes all acknowledged growth."""
        return shape_of(self._native.refresh().spec)

    @property
    def size(self) -> int:
        return math.prod(self.shape)

    @property
    def nbytes(self) -> int:
        return self.size * self.dtype.itemsize

    @property
    def dropped(self) -> list[range]:
        """The freed steps of the ordering dimension."""
        return [range(run.start, run.stop) for run in self._native.refresh().dropped]

    @property
    def read_only(self) -> bool:
        return self._session.read_only or self._session.snapshot is not None

    @property
    def attrs(self) -> Attributes:
        def change(values: dict[str, str], erase: list[str]) -> None:
            array = self._native.info().id
            commit(
                self._session, lambda draft: draft.edits.set_attributes(array, "", values, erase)
            )

        return Attributes(lambda: self._native.refresh().spec.attributes, change)

    def __getitem__(self, key: Any) -> Any:
        """Never stale, never torn."""
        cells = self._native.read_plain(key, self.dtype)
        return self._read(key, plan_numpy) if cells is None else cells

    def _read(self, key: Any, planner: Planner, out: NDArray[Any] | None = None) -> Any:
        return self._outrunning_drops(lambda array: _reading.read(array._native, key, planner, out))

    def _outrunning_drops(self, read: Callable[["Array"], Any]) -> Any:
        """A window may drop the step that was last before each try gets to read it."""
        before = self._native.info()
        try:
            return read(self)
        except Dropped:
            if self._session.snapshot or kept_runs(self._native.refresh()) == kept_runs(before):
                raise
        return read(self.snapshot())

    def __setitem__(self, key: Any, value: Any) -> None:
        """Atomic, and durable on two nodes when it returns."""
        if not self._native.write_plain(self._session.writer(), key, self.dtype, value):
            self._write(key, value, plan_numpy)

    def _write(self, key: Any, value: Any, planner: Planner) -> None:
        def build(draft: Draft) -> None:
            draft.assign(self._session, draft.info(self._native), key, value, planner)

        commit(self._session, build)

    @property
    def oindex(self) -> "Indexer":
        """Outer indexing: `a.oindex[[0, 7], :, [2, 3]]` selects along each dimension alone."""
        return Indexer(self, plan_outer)

    @property
    def vindex(self) -> "Indexer":
        """Point-wise indexing, with the points' dimensions first in the result."""
        return Indexer(self, plan_points)

    def read(self, key: Any = ..., *, out: NDArray[Any] | None = None) -> Any:
        """`self[key]`, into `out` if given. After an error, `out` holds nothing useful."""
        return self[key] if out is None else self._read(key, plan_numpy, out)

    def reduce(
        self, statistic: str, over: _reducing.Dims = None, *, index: Any = ..., weights: Any = None
    ) -> Any:
        """The sum, mean, min, max, count or std of `self[index]`, worked out on the nodes.

        It leaves out missing cells and unpacks packed ones. `weights` have the dimensions in `over`
        or the selection's last ones, unless they name their own. It sees one version, of stored
        weights too.
        """
        if not hasattr(weights, "dims"):
            return self._reduce(statistic, over, index, weights)

        def by_labels(labelled: Any) -> Any:
            with _weighing.with_their_labels(self, labelled) as (array, named):
                return array._reduce(statistic, over, index, named)

        if hasattr(weights, "upwell"):
            return weights.upwell._guarding(by_labels)
        return by_labels(weights)

    def _reduce(self, statistic: str, over: Any, index: Any, weights: Any) -> Any:
        def reduce(array: Array) -> Any:
            return _weighing.reduce(
                array._session, array._native, statistic, over, index, weights, {}
            )

        is_frozen = isinstance(weights, _weighing.StoredWeights)  # They take their own snapshot.
        return reduce(self) if is_frozen else self._outrunning_drops(reduce)

    async def read_async(self, key: Any = ..., *, out: NDArray[Any] | None = None) -> Any:
        return await _interrupts.in_thread(lambda: self.read(key, out=out))

    async def write_async(self, key: Any, value: Any) -> None:
        """Leave `value` unchanged until this returns. A cancelled write may still commit."""
        await _interrupts.in_thread(lambda: self.__setitem__(key, value))

    def stream(self, keys: Iterable[Any]) -> Iterator[Any]:
        """`self[key]` for each key, fetched ahead yet never stale. Takes `keys` ahead too."""
        frozen = self._session.snapshot is not None
        return _streams.stream(self._native, self.dtype, self.__getitem__, keys, frozen=frozen)

    def sweep(self, /, **selection: Any) -> Iterator[tuple[Any, Any]]:
        """Streams (step, block) over the dimensions given as ranges or lists, or else over the
        ordering dimension. Integers and slices cut the others. Several give tuples of steps."""
        labels, keys = itertools.tee(_streams.sweep_keys(self._native.refresh(), selection))
        blocks = self.stream(key for _, key in keys)
        return zip((label for label, _ in labels), blocks, strict=True)

    def keep_history(self, time: str | timedelta | None) -> None:
        """Says for how long its changes can be undone, as in "7d". None keeps none, and purges."""
        keep_history(self._session, self._ref, time)

    def snapshot(self, name: str | None = None) -> "Array":
        """A handle to this version. With a name, it lasts until `Cluster.delete_snapshot`."""
        array = self._native.info().id
        session = self._session.frozen(array, "", name)
        with after_commit(f"the snapshot {name!r} was taken") if name else contextlib.nullcontext():
            return Array(session, session.open_array(array))

    def publish(self, step: int) -> None:
        """Says that a step of the ordering dimension is whole."""
        array, step = self._native.info().id, checked_step(step)
        commit(self._session, lambda draft: draft.edits.publish(array, step, 1))

    def unpublish(self, step: int, *, keep_cells: bool = False) -> None:
        """Withdraws the step and all later ones, as before a restarted model writes them again.

        The first write to such a step empties it, unless `keep_cells` is set.
        """
        array, step = self._native.info().id, checked_step(step)
        commit(self._session, lambda draft: draft.edits.unpublish(array, step, keep_cells))

    def retain(self, steps: int | None, *, dim: str | None = None) -> None:
        """Keeps this many steps, up to the newest published one. Older ones are dropped, now and
        whenever a step is published. None keeps all from now on. Either overrides any group's
        window. `dim` confirms an ordering dimension that is not that of the steps."""
        info, window = self._native.refresh(), checked_count(steps, "the steps to retain")
        if window:
            self._session.writer().steps_of(self._ref, dim or "", None).check_unambiguous()
        commit(self._session, lambda draft: draft.edits.retain(info.id, window))

    @property
    def retained_steps(self) -> int | None:
        return self._native.refresh().retained_steps

    def finish(self) -> None:
        """As `Group.finish`, for a cycle that is one array."""
        commit(self._session, lambda draft: draft.edits.finish(self._ref))

    @property
    def finished(self) -> bool:
        return is_finished(self._native.refresh().spec.attributes)

    def latest(self) -> int | None:
        """The newest published step."""
        return self._native.refresh().latest

    def wait(self, step: int, timeout: float | None = None) -> None:
        """Blocks until the step is published. Raises `TimedOut` after `timeout` seconds."""
        self._native.wait(checked_step(step), wait_limit(timeout))

    def resize(self, shape: int | Iterable[int] | None = None, /, **lengths: int) -> None:
        """Grows to a whole new shape, or along the named dimensions."""
        if shape is not None:
            if len(whole := extents(shape)) != self.ndim:
                raise ValueError(
                    f"{self._last_name!r} has {self.ndim} dimensions, not {len(whole)}"
                )
            lengths = dict(zip(self.dims, whole, strict=True)) | lengths
        commit(self._session, lambda draft: draft.grow_unwritten(draft.info(self._native), lengths))

    def append(self, value: Any) -> range:
        """Adds and publishes one or more steps, atomically, and returns their indices. After
        `unpublish`, they take the place of the withdrawn ones."""
        if (order := self.order) is None:
            raise TypeError("cannot append to a scalar")

        def build(draft: Draft) -> range:
            listing = _native.Listing()
            listing.arrays = [info := self._native.refresh()]
            run = _native.GroupSteps.along(listing, order)
            return draft.append(self._session, [run], {info.id: value}, repeat_labels=True)

        return commit(self._session, build)

    def drop(self, /, **steps: DatesOrSteps) -> None:
        """Frees steps, as in `drop(time=slice(0, 512))`. The others keep their indices.

        Dates, as in `slice(None, "2027-01-06")`, include both ends, as in xarray.
        """
        if len(steps) != 1:
            raise TypeError(f"name the steps to drop, as in drop({self.order}=slice(0, 10))")
        ((dim, taken),) = steps.items()
        if dim != self.order:
            raise ValueError(
                f"{self._last_name!r} drops steps along its ordering dimension {self.order!r}, "
                f"not along {dim!r}"
            )

        def build(draft: Draft) -> None:
            info = self._native.refresh()
            found = as_steps(self._session, self._ref, dim, taken)
            start, stop = steps_to_drop(found, info.spec.shape[info.order_dim])
            if stop and found is not taken:  # A restart may give the steps other dates.
                draft.expect_labels(info)
            if stop:
                draft.edits.drop(info, start, stop)

        commit(self._session, build)

    def add_layout(self, chunks: Chunks, *, wait: bool = True) -> None:
        """Keeps a copy in other chunks, as in `{"time": 512, "lat": 16, "lon": 16}`, which reads
        use whenever it is cheaper. Returns when it is built. It then keeps up by itself."""
        self._session.writer()
        self._native.add_layout(layout_chunks(chunks, self._native.refresh().spec), wait)

    @property
    def layouts(self) -> list[Layout]:
        info = self._native.refresh()
        return [Layout.of(layout, info.spec.dims) for layout in info.layouts]

    def remove_layout(self, chunks: Chunks | Layout) -> None:
        self._session.writer()
        self._native.remove_layout(layout_chunks(chunks, self._native.refresh().spec))

    def stats(self) -> ReaderStats:
        """How long this handle has waited, on which tier, and which pattern was learned."""
        return ReaderStats.of(self._native.stats())

    def __array__(self, dtype: DTypeLike | None = None, copy: bool | None = None) -> NDArray[Any]:
        if copy is False:
            raise ValueError("the cells are in the cluster, so they must be copied")
        return np.asarray(self[...], dtype)

    def __len__(self) -> int:
        if not self.ndim:
            raise TypeError("len() of unsized object")
        return self.shape[0]

    def __bool__(self) -> bool:
        return True  # Not by its length, which would ask the cluster.

    def __eq__(self, other: object) -> Any:
        return _compared(other, self is other)

    def __ne__(self, other: object) -> Any:
        return _compared(other, self is not other)

    def __hash__(self) -> int:
        return id(self)

    def __iter__(self) -> Iterator[Any]:
        return self.stream(range(len(self)))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *error: object) -> None:
        self._session.leave()

    def __reduce__(self) -> tuple[Any, ...]:
        return _unpickle, (self._session, self._last_name, self._native.info().id, self._token)

    def __dask_tokenize__(self) -> str:
        _persisting.install()
        return uuid.uuid4().hex  # Cells change, so dask must not reuse results of an earlier graph.

    def __repr__(self) -> str:
        lengths = zip(self.dims, self._native.info().spec.shape, strict=False)
        shape = ", ".join(f"{dim}: {length}" for dim, length in lengths)
        return f"<upwell.Array {self._last_name!r} ({shape}) {self.dtype}>"


@dataclass(frozen=True)
class _Identity:
    """Says whether a handle is some other object, as `in` and dask ask. It is no index or mask,
    or `array[array != ""] = "x"` would be `array[True] = "x"`."""

    holds: bool

    def __bool__(self) -> bool:
        return self.holds

    def __array__(self, *args: object, **options: object) -> NoReturn:
        raise TypeError(_NOT_ITS_CELLS)


def _compared(other: object, holds: bool) -> Any:
    if isinstance(other, Number):
        raise TypeError(_NOT_ITS_CELLS)
    # NumPy and its kin read the cells, and compare those.
    return NotImplemented if hasattr(other, "__array_ufunc__") else _Identity(holds)


@dataclass(frozen=True)
class Indexer:
    """Reads and writes an array by another rule of indexing. Each access is atomic."""

    array: Array
    planner: Planner

    def __getitem__(self, key: Any) -> Any:
        return self.array._read(key, self.planner)

    def __setitem__(self, key: Any, value: Any) -> None:
        self.array._write(key, value, self.planner)


def open_arrays(session: Session, listed: Mapping[str, _native.ArrayInfo]) -> dict[str, Array]:
    return {key: Array(session, session.open_array(info)) for key, info in listed.items()}


@functools.lru_cache(MAX_SHARED_HANDLES)
def _reopen(session: Session, name: str, array: int, token: str) -> Array:
    native = session.open_array(_native.reference(name, array))
    if native.info().id != array:  # A node of 0.3.0 goes by the name.
        raise NotFound(f"{name!r} was replaced after this handle was pickled; open it again")
    handle = Array(session, native)
    handle._token = token
    return handle


_held = weakref.WeakValueDictionary[tuple[Session, str], Array]()


def _reopen_while_held(session: Session, name: str, array: int, token: str) -> Array:
    """A cached handle would keep its snapshot from ending."""
    if (handle := _held.get((session, token))) is None:
        handle = _held[session, token] = _reopen.__wrapped__(session, name, array, token)
    return handle


def _open_again(session: Session, name: str, array: int, token: str) -> Array:
    return (_reopen if session.may_be_cached else _reopen_while_held)(session, name, array, token)


class _Unopened(Array):
    """A copy that could not be opened when it was unpickled. Each use tries again, and either
    raises or makes an ordinary handle of it."""

    _NEEDS_OPENING = (
        "_native",
        "dtype",
        "dims",
        "ndim",
        "chunks",
        "order",
        "partition",
        "fill_value",
        "codec",
        "keep_bits",
    )

    def __init__(self, session: Session, name: str, array: int, token: str) -> None:
        self._session, self._token = session, token
        self._pickled = session, name, array, token

    def __getattr__(self, key: str) -> Any:
        if key not in _Unopened._NEEDS_OPENING:
            raise AttributeError(key)
        vars(self).update(vars(_open_again(*self._pickled)))
        object.__setattr__(self, "__class__", Array)
        return getattr(self, key)

    def __reduce__(self) -> tuple[Any, ...]:
        return _unpickle, self._pickled

    def __repr__(self) -> str:
        return f"<upwell.Array {self._pickled[1]!r}, which could not be opened>"


def _unpickle(session: Session, name: str, array: int, token: str) -> Array:
    """Like a session's, it never raises."""
    if not isinstance(session, Unreached):
        with contextlib.suppress(Error):
            return _open_again(session, name, array, token)
    return _Unopened(session, name, array, token)
