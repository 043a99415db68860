"""Gives each computation on `distributed` its own reads of a cluster.

The scheduler takes tasks of one name for the same. So a computation would get the blocks that
another, still running, had read before the last write.
"""

import copy
import dataclasses
import functools
import uuid
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator
from itertools import islice
from typing import Any

from dask._task_spec import Alias, Task, convert_legacy_graph, cull
from dask.highlevelgraph import HighLevelGraph
from dask.tokenize import tokenize
from distributed import Client
from distributed.shuffle._core import P2PBarrierTask

from upwell._dask_graphs import PERSISTED_PREFIX, holds, holds_handle

_WRITES = {("upwell._xarray.once", "Once")}


def _salted(key: Any, salt: str) -> Any:
    if isinstance(key, tuple):
        return _salted(key[0], salt), *key[1:]
    return f"{key}-{salt}"


def _is_persisted(key: Any) -> bool:
    return str(key[0] if isinstance(key, tuple) else key).startswith(PERSISTED_PREFIX)


def _users_of_handles(graph: dict[Any, Any]) -> set[Any]:
    """The tasks that hold one, and all that depend on those."""
    dependents, found = defaultdict(list), set()
    for key, node in graph.items():
        for needed in node.dependencies:
            dependents[needed].append(key)
    for first in sorted(graph, key=lambda key: len(graph[key].dependencies)):
        unseen = [first] if first not in found and holds_handle(graph[first]) else []
        while unseen:
            if (key := unseen.pop()) not in found:
                found.add(key)
                unseen += dependents[key]
    return found


def _with_shuffles(part: Any, ids: dict[str, Any]) -> Any:
    """The tasks of a shuffle between workers name it by an id, which its barrier's key ends in."""
    if isinstance(part, str):
        return ids.get(part, part)
    if type(part) is dict:  # Tasks that were fused into one.
        return {key: _with_shuffles(node, ids) for key, node in part.items()}
    if isinstance(part, Task):
        part = copy.copy(part)
        part.args = tuple(_with_shuffles(arg, ids) for arg in part.args)
    if isinstance(part, P2PBarrierTask):
        part.spec = dataclasses.replace(part.spec, id=ids[part.spec.id])
    return part


@dataclasses.dataclass
class _Apart:
    """Stands for one of dask's expressions. The scheduler asks it for its tasks."""

    expr: Any
    outputs: dict[Any, Any]  # With the keys under which the client awaits them.
    salt: str

    @functools.cached_property
    def _graph(self) -> dict[Any, Any]:
        return dict(cull(convert_legacy_graph(self.expr.__dask_graph__()), {*self.outputs}))

    @functools.cached_property
    def _names(self) -> dict[Any, Any]:
        found = _users_of_handles(self._graph)
        return {key: self.outputs.get(key) or _salted(key, self.salt) for key in found}

    def __dask_graph__(self) -> dict[Any, Any]:
        graph, names = dict(self._graph), self._names
        shuffles = (graph[key].spec.id for key in names if isinstance(graph[key], P2PBarrierTask))
        ids = {old: _salted(old, self.salt) for old in shuffles}
        for old, new in names.items():
            node = graph.pop(old).substitute(names, key=new)
            graph[new] = _with_shuffles(node, ids) if ids else node
        for old in self.outputs.keys() - names.keys():
            if (new := self.outputs[old]) != old:
                graph[new] = Alias(new, old)
        return graph

    def __dask_annotations__(self) -> dict[str, dict[Any, Any]]:
        return {
            kind: {self._names.get(key, key): value for key, value in values.items()}
            for kind, values in self.expr.__dask_annotations__().items()
        }


def _writes(operands: tuple[Any, ...], outputs: Collection[Any]) -> Iterator[str]:
    """The last tasks of `to_upwell` that are outputs, or come just before those."""
    for graph in operands:
        for key in outputs if isinstance(graph, HighLevelGraph) else ():
            near = (key, *graph.dependencies.get(key, ()))
            yield from islice((k for k in near if holds(graph.layers.get(k), _WRITES)), 1)


@functools.cache
def install() -> None:
    usual: Callable[..., Any] = Client._graph_to_futures

    @functools.wraps(usual)
    def submit(client: Client, expr: Any, keys: Any, *args: Any, **options: Any) -> Any:
        operands = tuple(operand for part in expr.walk() for operand in part.operands)
        # Only `submit` and `map` give an order. Their callers choose the keys, and what is shared.
        if options.get("internal_priority") or options.get("actors") or not holds_handle(operands):
            return usual(client, expr, keys, *args, **options)
        # A write that is submitted twice at once must still be one.
        salt = tokenize(sorted(set(_writes(operands, keys))) or uuid.uuid4().hex)
        # What is persisted stays in graphs, and `_persisting` has given it the names that it needs.
        persists = any(map(_is_persisted, keys))
        names = {key: key if persists else _salted(key, salt) for key in keys}
        futures = usual(client, _Apart(expr, names, salt), [*names.values()], *args, **options)
        return {key: futures[new] for key, new in names.items()}

    Client._graph_to_futures = submit  # type: ignore[method-assign, assignment]
