"""Gives each computation on `distributed` its own reads of a cluster.

The scheduler takes tasks of one name for the same. So a computation would get the blocks that
another, still running, had read before the last write. And a write that is computed again would
pass for the earlier one. Importing this module changes dask's client.
"""

import copy
import dataclasses
import functools
import uuid
from collections import defaultdict
from collections.abc import Callable, Iterator
from typing import Any

from dask._task_spec import Alias, Task, convert_legacy_graph, cull
from distributed import Client, futures_of
from distributed.shuffle._core import P2PBarrierTask

from upwell._dask_graphs import PERSISTED_PREFIX, SCATTERED, HandleSearch, holds_handle
from upwell._persisting import persist_apart


def _salted(key: Any, salt: str) -> Any:
    if isinstance(key, tuple):
        return _salted(key[0], salt), *key[1:]
    return f"{key}-{salt}"


def _is_persisted(key: Any) -> bool:
    return str(key[0] if isinstance(key, tuple) else key).startswith(PERSISTED_PREFIX)


def _senders(graph: dict[Any, Any], barrier: Any) -> Iterator[Any]:
    """The tasks that give a shuffle its blocks."""
    for key in graph[barrier].dependencies:
        while isinstance(graph.get(key), Alias):  # Of tasks that were fused into one.
            key = graph[key].target
        if key in graph:
            yield key


def _users_of_handles(graph: dict[Any, Any], scattered: set[Any]) -> set[Any]:
    """The tasks that hold one, all that depend on those, and all of each shuffle among them."""
    dependents, found, search = defaultdict(list), set(), HandleSearch()
    for key, node in graph.items():
        for needed in node.dependencies:
            dependents[needed].append(key)
    takers = {key for future in scattered for key in dependents[future]} - scattered
    for first in sorted(graph.keys() - scattered, key=lambda key: len(graph[key].dependencies)):
        is_new = first not in found and (first in takers or search.holds(graph[first]))
        unseen = [first] if is_new else []
        while unseen:
            if (key := unseen.pop()) not in found:
                found.add(key)
                unseen += dependents[key]
                if isinstance(graph[key], P2PBarrierTask):
                    unseen += _senders(graph, key)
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
    scattered: set[Any]  # The keys of futures that hold a handle.

    @functools.cached_property
    def _graph(self) -> dict[Any, Any]:
        return dict(cull(convert_legacy_graph(self.expr.__dask_graph__()), {*self.outputs}))

    @functools.cached_property
    def _names(self) -> dict[Any, Any]:
        found = _users_of_handles(self._graph, self.scattered)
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


def _keeping_apart(usual: Callable[..., Any]) -> Any:
    @functools.wraps(usual)
    def submit(client: Client, expr: Any, keys: Any, *args: Any, **options: Any) -> Any:
        operands = tuple(operand for part in expr.walk() for operand in part.operands)
        # Only `submit` and `map` give an order. Their callers choose the keys, and what is shared.
        if options.get("internal_priority") or options.get("actors") or not holds_handle(operands):
            return usual(client, expr, keys, *args, **options)
        salt = uuid.uuid4().hex
        # What is persisted stays in graphs, and `_persisting` has given it the names that it needs.
        persists = any(map(_is_persisted, keys))
        names = {key: key if persists else _salted(key, salt) for key in keys}
        apart = _Apart(expr, names, salt, {key for key in [*SCATTERED] if key in client.futures})
        futures = usual(client, apart, [*names.values()], *args, **options)
        return {key: futures[new] for key, new in names.items()}

    return submit


def _renaming(usual: Callable[..., Any]) -> Any:
    @functools.wraps(usual)
    def persist(client: Client, collections: Any, *args: Any, **options: Any) -> Any:
        several = isinstance(collections, tuple | list | set | frozenset)
        originals = collections if several else [collections]
        kept = persist_apart(lambda lazy: usual(client, lazy, *args, **options), originals)
        return kept if several else kept[0]

    return persist


def _noting_handles(usual: Callable[..., Any]) -> Any:
    @functools.wraps(usual)
    async def scatter(client: Client, data: Any, *args: Any, **options: Any) -> Any:
        has_handle = holds_handle(data)  # Before an iterator is used up.
        futures = await usual(client, data, *args, **options)
        if has_handle:
            SCATTERED.update(future.key for future in futures_of(futures))
        return futures

    return scatter


def _impure(usual: Callable[..., Any]) -> Any:
    """Dask would take a call for an earlier one with the same arguments."""

    @functools.wraps(usual)
    def call(client: Client, /, *args: Any, **options: Any) -> Any:
        if "pure" not in options and holds_handle((args, options)):
            options["pure"] = False
        return usual(client, *args, **options)

    return call


for _name, _wrap in {
    "_graph_to_futures": _keeping_apart,
    "_scatter": _noting_handles,
    "persist": _renaming,
    "submit": _impure,
    "map": _impure,
}.items():
    setattr(Client, _name, _wrap(getattr(Client, _name)))
