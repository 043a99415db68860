"""Asks dask what it will read."""

import contextlib
import functools
from collections.abc import Callable, Iterator, Mapping
from typing import Any

import dask.local
from dask.order import order
from dask.task_spec import Alias, DataNode, Task, TaskRef

from upwell._xarray.foresight import Reads, Window, reads_of
from upwell._xarray.guards import only_for_speed
from upwell._xarray.layers import Layers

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
        if Layers.of(source) or Layers.of_view(source):
            yield source, _value(parts[1], lookup)
    elif node.has_subgraph():  # Tasks that were fused into one.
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


class _Computation:
    """One that a scheduler of dask's own runs."""

    def __init__(self) -> None:
        self._found: dict[Any, Gets] = {}

    @only_for_speed
    def start(self, graph: Any, state: Any) -> None:
        if not (found := readers(graph, graph.get)):
            return
        keys = [key for key in reversed(state["ready"]) if key in found]
        if len(keys) < len(found):  # Some wait for other tasks.
            keys = sorted(found, key=order(graph).__getitem__)
        self._window = Window((reads_in(found[key]) for key in keys), deliver=True)
        self._found = found

    def before_task(self, key: Any, *others: Any) -> None:
        if key in self._found:
            self._window.advance()

    def finish(self, *outcome: Any) -> None:
        if self._found:
            self._found = {}
            del self._window


@functools.cache
def watch_local_schedulers() -> None:
    """Adds callbacks to each computation. Dask hides a registered one from a computation that
    overlaps another, and forgets it afterwards."""
    usual = dask.local.local_callbacks  # type: ignore[attr-defined]

    @contextlib.contextmanager
    def local_callbacks(*args: Any, **options: Any) -> Iterator[Any]:
        own = _Computation()
        with usual(*args, **options) as others:
            yield [*others, (None, own.start, own.before_task, None, own.finish)]

    dask.local.local_callbacks = local_callbacks  # type: ignore[attr-defined]
