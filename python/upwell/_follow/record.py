"""One step as files hold it, and what the follower needs of each format."""

import functools
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, Protocol

from numpy.typing import NDArray

from upwell._files import records
from upwell._files.source import Source
from upwell._files.workers import Inline

POOL = Inline()


@dataclass(eq=False)
class Record:
    """It reads each variable once, so the cells that are judged are those that are published."""

    time: Any
    dim: str
    places: Mapping[str, int]  # By file, how far into it the record begins.
    describe: Callable[[], list[Source]]  # One for each set of variables that lie together.
    _cells: dict[str, NDArray[Any]] = field(default_factory=dict)

    def __str__(self) -> str:
        return " and ".join(self.places)

    @functools.cached_property
    def sources(self) -> list[Source]:
        return self.describe()

    @functools.cached_property
    def paths(self) -> dict[str, Source]:
        """The variables that lie along the steps."""
        return {
            path: source
            for source in reversed(self.sources)
            for path, own in source.schema.variables.items()
            if self.dim in own.dims
        }

    def cells(self, path: str) -> NDArray[Any]:
        if path not in self._cells:
            self._cells[path] = records.hold(POOL, self.paths[path], path)
        return self._cells[path]

    def held(self, path: str) -> Source:
        self.cells(path)
        return self.paths[path]

    def has_values(self, path: str) -> records.Flags:
        return records.has_values(self.paths[path], path, self.cells(path))

    def release(self) -> None:
        self._cells = {}
        for cached in ("sources", "paths"):
            vars(self).pop(cached, None)


class Feed(Protocol):
    """The files of one run, as they were when it was made."""

    dim: str | None  # None until the files tell.
    problems: dict[str, str]  # By file. They hold up the files whose names come later.
    empty: set[str]  # Those that have no record yet.
    ends: dict[str, int]  # By file, the place after its last record.

    def records(self, dataset: records.Dataset) -> tuple[dict[int, Any], list[Record]]:
        """The times of the dataset's steps, and the records in the order of their times."""

    def doubt(self, record: Record, before: Record | None, later: Sequence[Record]) -> str | None:
        """Why the record may be unfinished. `before` is the finished step that it follows."""

    def read_again(self, record: Record) -> Record | None:
        """From its files as they are now."""
