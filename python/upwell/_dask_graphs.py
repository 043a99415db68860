"""Tells which parts of dask's graphs come from a cluster."""

import gc
from types import MethodType
from typing import Any

# Begins the names of a persisted copy, which no other has.
PERSISTED_PREFIX = "persisted-"
_HANDLES = {("upwell._array", "Array"), ("upwell._views.source", "Source")}


def holds_handle(lazy: Any) -> bool:
    """Whether it is a handle, or one lies in its layers or tasks, whatever those are called."""
    return holds(lazy, _HANDLES)


def holds(lazy: Any, kinds: set[tuple[str, str]]) -> bool:
    """`kinds` are classes, by their modules and names."""
    unseen, seen = [lazy], set()
    while unseen:
        kind = type(part := unseen.pop())
        if (kind.__module__, kind.__name__) in kinds:
            return True
        is_layer = kind.__module__.startswith(("xarray.", "upwell.", "dask.")) or kind in (
            dict,
            tuple,
            MethodType,
        )
        if is_layer and id(part) not in seen:
            seen.add(id(part))
            unseen += gc.get_referents(part)
    return False
