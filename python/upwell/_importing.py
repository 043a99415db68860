"""Acts once a package has been imported, without importing it."""

import sys
from collections.abc import Callable, Sequence
from importlib.machinery import ModuleSpec
from types import ModuleType
from typing import Any


class _Watch:
    """Leaves the finding to Python's other finders."""

    def __init__(self, package: str, then: Callable[[], None]) -> None:
        self._package, self._then = package, then

    def find_spec(
        self, name: str, path: Sequence[str] | None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        if name != self._package:
            return None
        later = sys.meta_path[sys.meta_path.index(self) + 1 :]
        found = (one.find_spec(name, path, target) for one in later if hasattr(one, "find_spec"))
        spec = next(filter(None, found), None)
        loader: Any = spec and spec.loader
        if usual := getattr(loader, "exec_module", None):

            def exec_module(module: ModuleType) -> None:
                usual(module)
                if module.__name__ == name:  # A zip file has one loader for all of its modules.
                    self._then()

            loader.exec_module = exec_module
        return spec


def when_imported(package: str, then: Callable[[], None]) -> None:
    """At once, if it has been."""
    if sys.modules.get(package):
        then()
    else:
        sys.meta_path.insert(0, _Watch(package, then))
