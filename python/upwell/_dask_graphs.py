"""Tells which parts of dask's graphs come from a cluster."""

import gc
import sys
from collections import deque
from collections.abc import Iterator
from types import CodeType, FrameType, FunctionType, ModuleType
from typing import Any

# Begins the names of a persisted copy, which no other has.
PERSISTED_PREFIX = "persisted-"
# The keys under which this process has sent handles to dask's workers.
SCATTERED: set[Any] = set()
_IN_EVERY_HANDLE = "upwell._session"
# Their objects lead to the whole process, and do not take it along to a worker.
_WIDE_PACKAGES = {"asyncio", "distributed", "logging", "threading"}
# Their functions read no cells through global names.
_LIBRARIES = {"dask", "distributed", "numpy", "pandas", "toolz", "upwell", "xarray"}


def _package(module: object) -> str:
    return str(module).partition(".")[0]


def _names_in(code: CodeType) -> Iterator[str]:
    yield from code.co_names
    for inner in code.co_consts:
        if isinstance(inner, CodeType):
            yield from _names_in(inner)


def _contents(part: Any) -> list[Any]:
    kind = type(part)
    if kind is FunctionType:
        held = [part.__closure__, part.__defaults__, part.__kwdefaults__]
        package = _package(part.__globals__.get("__name__"))
        if package in _LIBRARIES or package in sys.stdlib_module_names:
            return held
        return [*held, *map(part.__globals__.get, _names_in(part.__code__))]
    if issubclass(kind, type):
        # A class that a worker cannot import is sent to it whole.
        is_sent = part.__module__ == "__main__" or "<locals>" in part.__qualname__
        return [*vars(part).values(), *part.__bases__] if is_sent else []
    if issubclass(kind, ModuleType | FrameType):
        return []
    return [] if _package(kind.__module__) in _WIDE_PACKAGES else gc.get_referents(part)


def _stands_for_handle(part: Any) -> bool:
    kind = type(part)
    if kind.__module__ == "distributed.client" and kind.__name__ == "Future":
        return part.key in SCATTERED
    return kind.__module__ == _IN_EVERY_HANDLE


class HandleSearch:
    """Remembers what it has looked into, since the tasks of a graph share most of that."""

    def __init__(self) -> None:
        # By id. They are kept, so that no other object gets that id.
        self._with: dict[int, Any] = {}
        self._without: dict[int, Any] = {}

    def holds(self, lazy: Any) -> bool:
        unseen, seen, holders = deque([lazy]), {id(lazy): lazy}, dict[int, Any]()
        while unseen:
            part = unseen.popleft()
            if id(part) in self._with or _stands_for_handle(part):
                while (part := holders.get(id(part))) is not None:
                    self._with[id(part)] = part
                return True
            for inner in filter(gc.is_tracked, _contents(part)):
                if id(inner) not in seen and id(inner) not in self._without:
                    seen[id(inner)], holders[id(inner)] = inner, part
                    unseen.append(inner)
        self._without |= seen
        return False


def holds_handle(lazy: Any) -> bool:
    """Whether it is a handle, or one lies in its layers or tasks, or their functions use one."""
    return HandleSearch().holds(lazy)
