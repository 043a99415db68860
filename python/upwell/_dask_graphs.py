"""Tells which parts of dask's graphs come from a cluster."""

import gc
import itertools
import sys
import weakref
from collections import deque
from collections.abc import Iterator
from types import CodeType, FrameType, FunctionType, ModuleType
from typing import Any

# Begins the names of a persisted copy, which no other has.
PERSISTED_PREFIX = "persisted-"
# The keys under which this process has sent handles to dask's workers.
SCATTERED: set[Any] = set()
# By key, the futures of tasks that use a cluster. Their results may be handles.
RESULTS = weakref.WeakValueDictionary[Any, Any]()
_IN_EVERY_HANDLE = "upwell._session"
_URL_SCHEME = "upwell://"
# Their objects lead to the whole process, and do not take it along to a worker.
_WIDE_PACKAGES = {"asyncio", "distributed", "logging", "threading"}
# Their functions read no cells through global names.
_LIBRARIES = {"dask", "distributed", "numpy", "pandas", "toolz", "upwell", "xarray"}


def _package(module: object) -> str:
    return str(module).partition(".")[0]


def _codes_in(code: CodeType) -> Iterator[CodeType]:
    yield code
    for inner in code.co_consts:
        if isinstance(inner, CodeType):
            yield from _codes_in(inner)


def _is_own(part: Any) -> bool:
    """Whether it is a module or a class of the user's, and not of an installed package."""
    module = sys.modules.get(part.__module__) if isinstance(part, type) else part
    if not isinstance(module, ModuleType) or _package(module.__name__) in sys.stdlib_module_names:
        return False
    return _package(module.__name__) not in _LIBRARIES and "-packages" not in str(
        vars(module).get("__file__", "-packages")
    )


def _used_by(function: FunctionType) -> list[Any]:
    """Its constants and global names, also those of the user's modules that it names."""
    codes = [*_codes_in(function.__code__)]
    names = {name for code in codes for name in code.co_names}
    used = [*map(function.__globals__.get, names), *map(sys.modules.get, names)]
    owners = {id(own): own for own in used if _is_own(own)}
    for owner in (unseen := [*owners.values()]):
        used += (inner := [*map(vars(owner).get, names)])
        unseen += (new := [own for own in inner if _is_own(own) and id(own) not in owners])
        owners |= {id(own): own for own in new}
    return [*used, *(text for code in codes for text in code.co_consts if isinstance(text, str))]


def _contents(part: Any) -> list[Any]:
    kind = type(part)
    if kind is FunctionType:
        held = [part.__closure__, part.__defaults__, part.__kwdefaults__]
        package = _package(part.__globals__.get("__name__"))
        if package in _LIBRARIES or package in sys.stdlib_module_names:
            return held
        return [*held, *_used_by(part)]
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
        return part.key in SCATTERED or part.key in RESULTS
    package = sys.modules["upwell"]  # A task that has it, or one of its calls, may connect.
    if kind is FunctionType and _package(part.__module__) == "upwell":
        return part.__name__ in package.__all__
    return part is package or kind.__module__ == _IN_EVERY_HANDLE


def _has_url(contents: list[Any]) -> bool:
    """The collector does not track text, nor a tuple or dict that has nothing else."""
    plain = [*itertools.filterfalse(gc.is_tracked, contents)]
    inner = gc.get_referents(*filter(tuple.__instancecheck__, plain))
    inner += gc.get_referents(*filter(dict.__instancecheck__, plain))
    texts = filter(str.__instancecheck__, plain + inner)
    return any(map(str.startswith, texts, itertools.repeat(_URL_SCHEME)))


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
            is_found = id(part) in self._with or _stands_for_handle(part)
            if is_found or _has_url(contents := _contents(part)):
                while (part := holders.get(id(part))) is not None:
                    self._with[id(part)] = part
                return True
            for inner in filter(gc.is_tracked, contents):
                if id(inner) not in seen and id(inner) not in self._without:
                    seen[id(inner)], holders[id(inner)] = inner, part
                    unseen.append(inner)
        self._without |= seen
        return False


def holds_handle(lazy: Any) -> bool:
    """Whether it is a handle, or its layers, tasks or their functions hold or may open one."""
    return HandleSearch().holds(lazy)
