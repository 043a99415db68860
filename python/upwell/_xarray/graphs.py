"""Asks dask what it will read, and lets it read only the cells that were selected."""

import contextlib
import functools
from collections.abc import Callable, Iterator, Mapping
from typing import Any

from dask._task_spec import Alias, DataNode, Task, TaskRef, _execute_subgraph
from dask.base import is_dask_collection, tokenize
from dask.callbacks import Callback
from dask.order import order
from xarray.core import indexing

from upwell._xarray.foresight import Reads, Window, reads_of
from upwell._xarray.layers import Layers, source_of

_GETTERS = ("getter", "getter_inline", "getter_nofancy")  # dask.array is slow to import.

Gets = list[tuple[Any, Any]]  # Each is what dask indexes, and the index.


def _value(node: Any, lookup: Callable[[Any], Any]) -> Any:
    if isinstance(node, TaskRef | Alias):
        return _value(lookup(node.target if isinstance(node, Alias) else node.key), lookup)
    return node.value if isinstance(node, DataNode) else node


def _gets(node: Any, lookup: Callable[[Any], Any]) -> Iterator[tuple[Any, Any]]:
    if not isinstance(node, Task):
        return
    parts = node.args
    if getattr(node.func, "__name__", "") in _GETTERS and len(parts) > 1:
        source = _value(parts[0], lookup)
        if Layers.of(source):
            yield source, _value(parts[1], lookup)
    elif node.func is _execute_subgraph:  # Tasks that were fused into one.
        inner, _, names, *parts = parts  # type: ignore[assignment]
        given = dict(zip(names, parts, strict=True))

        def within(key: Any) -> Any:
            return _value(given[key], lookup) if key in given else inner.get(key)

        for task in inner.values():
            yield from _gets(task, within)
    for part in parts:
        yield from _gets(part, lookup)


def readers(tasks: Mapping[Any, Any], lookup: Callable[[Any], Any]) -> dict[Any, Gets]:
    """The tasks that read from a cluster. `lookup` gives a key's value or task, or None."""
    return {key: gets for key, task in tasks.items() if (gets := list(_gets(task, lookup)))}


def reads_in(gets: Gets) -> Reads:
    with contextlib.suppress(Exception):  # It is for the task to report a bad index.
        return reads_of(source[index] for source, index in gets)
    return []


class _Local(Callback):
    """For dask's own schedulers, which call it for every computation of the process."""

    def __init__(self) -> None:
        self._running: dict[int, tuple[dict[Any, Gets], Window]] = {}

    def _start_state(self, graph: Any, state: Any) -> None:
        if not (found := readers(graph, graph.get)):
            return
        keys = [key for key in reversed(state["ready"]) if key in found]
        if len(keys) < len(found):  # Some wait for other tasks.
            keys = sorted(found, key=order(graph).__getitem__)
        window = Window((reads_in(found[key]) for key in keys), deliver=True)
        self._running[id(state)] = found, window

    def _pretask(self, key: Any, graph: Any, state: Any) -> None:
        if (running := self._running.get(id(state))) and key in running[0]:
            running[1].advance()

    def _finish(self, graph: Any, state: Any, failed: bool) -> None:
        self._running.pop(id(state), None)


def _at_source(select: Callable[[Any, Any], Any]) -> Callable[[Any, Any], Any]:
    """Dask reads whole blocks, and selects from those. This selects first, in the same blocks."""

    def selected(adapter: Any, key: indexing.ExplicitIndexer) -> Any:
        usual, source = select(adapter, key), source_of(adapter.array)
        is_lazy = any(map(is_dask_collection, key.tuple))
        if source is None or is_lazy or usual is adapter.array or not usual.size:
            return usual
        import dask.array as da

        cells = type(source)(indexing.apply_indexer(source.array, key), source.indexer_cls)
        name = f"upwell-{tokenize(adapter.array.name, type(key).__name__, key.tuple)}"
        return da.from_array(cells, usual.chunks, name, meta=usual._meta)

    return selected


@functools.cache
def install() -> None:
    _Local().register()
    # xarray gives a backend no say in how its dask arrays are indexed.
    for method in ("__getitem__", "_oindex_get", "_vindex_get"):
        usual = getattr(indexing.DaskIndexingAdapter, method)
        setattr(indexing.DaskIndexingAdapter, method, _at_source(usual))
