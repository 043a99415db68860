"""Keeps dask from taking cells that it has persisted for those that are in the cluster now.

Dask takes tasks of one name for the same, and a persisted copy keeps its original's names. So the
original would give the copy's cells. Here the copy gets names of its own.
"""

import contextlib
import functools
import importlib.util
import inspect
import sys
import uuid
from collections.abc import Callable, Iterable, Mapping
from types import FunctionType
from typing import Any

from upwell._dask_graphs import PERSISTED_PREFIX, holds_handle
from upwell._importing import when_imported

# Begins the name of each dask array that xarray makes of a cluster's cells.
NAME_PREFIX = "upwell-"


def _reads_cells(layers: Mapping[Any, Any]) -> bool:
    return any(str(name).startswith(NAME_PREFIX) for name in layers) or holds_handle(layers)


def _same(block: Any, *_: Any) -> Any:
    return block


def _new_name() -> str:
    return f"{PERSISTED_PREFIX}{uuid.uuid4().hex}"


def _is_a(collection: Any, module: str, kind: str) -> bool:
    """Imports nothing, since dataframes need packages that may be missing."""
    return isinstance(collection, getattr(sys.modules.get(module), kind, ()))


def _renamed(collection: Any) -> Any:
    """The same results under new names, if they come from a cluster."""
    from dask.base import get_collection_names, replace_name_in_key
    from dask.core import flatten
    from dask.delayed import Delayed
    from dask.highlevelgraph import HighLevelGraph

    graph = collection.__dask_graph__() if hasattr(collection, "__dask_layers__") else None
    if not isinstance(graph, HighLevelGraph):
        return collection
    if not _reads_cells(graph.layers):
        return collection
    names = {old: _new_name() for old in get_collection_names(collection)}
    layers, needs, outputs = dict[Any, Any](), dict[Any, Any](), set(collection.__dask_layers__())
    # Of a bag's tasks that are fused, all but the last give iterators, which can be read only once.
    # A task with a second input is not fused.
    extra = [_new_name()] if _is_a(collection, "dask.bag", "Bag") else []
    for name in extra:
        layers[name], needs[name] = {name: (tuple,)}, set()
    for key in flatten(collection.__dask_keys__()):
        new, old = replace_name_in_key(key, names), key if isinstance(key, str) else key[0]
        layer = new if isinstance(collection, Delayed) else names[old]
        layers.setdefault(layer, {})[new] = (_same, key, *extra)
        needs[layer] = ({old} if old in outputs else outputs) | {*extra}
    graph = HighLevelGraph({**graph.layers, **layers}, {**graph.dependencies, **needs})
    rebuild, more = collection.__dask_postpersist__()
    return rebuild(graph, *more, rename=names)


def _renamed_frame(kept: Any) -> Any:
    """A dataframe gets its keys only when it is optimized, so it is renamed after persisting."""
    name, parts = _new_name(), kept.expr.operand("layer")
    rebuild, more = kept.__dask_postpersist__()
    keys = kept.expr.operand("keys")
    return rebuild({(name, index): parts[key] for index, key in enumerate(keys)}, *more)


def _is_frame_of_cells(collection: Any) -> bool:
    is_frame = _is_a(collection, "dask.dataframe.dask_expr._collection", "FrameBase")
    return is_frame and holds_handle(collection.expr)


def persist_apart(
    usual: Callable[[list[Any]], Iterable[Any]], collections: Iterable[Any]
) -> list[Any]:
    """Has `usual` persist them. The copies of those that come from a cluster get new names."""
    originals = [*map(_renamed, collections)]
    return [
        _renamed_frame(kept) if _is_frame_of_cells(original) else kept
        for original, kept in zip(originals, usual(originals), strict=True)
    ]


def _persist(usual: Callable[..., Any], *args: Any, traverse: bool = True, **options: Any) -> Any:
    from dask.base import unpack_collections

    collections, repack = unpack_collections(*args, traverse=traverse)
    return repack(persist_apart(lambda lazy: usual(*lazy, **options), collections))


def _forward(*args: Any, _upwell_persist: Any, **options: Any) -> Any:
    return _upwell_persist(*args, **options)


@functools.cache
def _wrap_dask() -> None:
    """The function itself is changed, since `from dask import persist` may have bound it."""
    import dask.base

    bound: Any = inspect.unwrap(dask.base.persist)
    if not isinstance(bound, FunctionType) or bound.__closure__:
        wrapper = functools.partial(_persist, dask.base.persist)
        dask.persist = dask.base.persist = wrapper  # type: ignore[attr-defined]
    elif (code := bound.__code__) is not _forward.__code__:  # Another thread may have come first.
        usual = FunctionType(code, bound.__globals__, argdefs=bound.__defaults__)
        usual.__kwdefaults__ = defaults = bound.__kwdefaults__ or {}
        bound.__kwdefaults__ = defaults | {"_upwell_persist": functools.partial(_persist, usual)}
        bound.__code__ = _forward.__code__


def _wrap_client() -> None:
    importlib.import_module("upwell._computations")


def install() -> None:
    """Call it when dask is given cells. Its first computation would import `distributed` anyway."""
    _wrap_dask()
    if importlib.util.find_spec("distributed"):
        _wrap_client()


def _if_possible(wrap: Callable[[], None]) -> None:
    """A dask that is too old is no matter until it is given cells, and `install` says so then."""
    with contextlib.suppress(ImportError, AttributeError):
        wrap()


@functools.cache
def watch_for_dask() -> None:
    """Call it on connecting. Dask may get a handle without a word, as in a function's closure."""
    when_imported("dask", functools.partial(_if_possible, _wrap_dask))
    when_imported("distributed", functools.partial(_if_possible, _wrap_client))
