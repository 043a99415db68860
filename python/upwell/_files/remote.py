"""Files as the nodes see them, in a bucket or a directory that this process need not reach."""

import fnmatch
import glob
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path, PurePosixPath
from typing import NamedTuple

from upwell import _native
from upwell._session import Session
from upwell.errors import InvalidArgument

BUCKET_SCHEME = "s3://"


class Entry(NamedTuple):
    kind: str  # "file", "folder" or "missing".
    size_bytes: int
    pin: str  # Changes whenever the file does.


def entries(session: Session, paths: Sequence[str]) -> list[Entry]:
    """Raises PermissionDenied for a path that the setting `sources` does not allow."""
    return [Entry(e.kind, e.size_bytes, e.pin) for e in session.client.stat_sources(list(paths))]


def attached_files(session: Session, info: _native.ArrayInfo) -> list[tuple[str, int]]:
    """The files that an array reads, each with the index at which it begins."""
    if not (source := info.source):
        return []
    try:
        return [(file.path, file.start) for file in session.client.list_attached(info.id, [])]
    except InvalidArgument:  # A node of an earlier release tells only of these two.
        return [(source.path, 0), (source.last_path, source.last_start)]


@dataclass(eq=False)
class RemotePath:
    """What reading needs of `pathlib.Path`. It shows the file as it was when first asked about."""

    session: Session
    path: str  # With no slash at its end.
    known: Entry | None = None

    def __str__(self) -> str:
        return self.path

    def __truediv__(self, name: str) -> "RemotePath":
        return RemotePath(self.session, f"{self.path}/{name}") if name else self

    @property
    def name(self) -> str:
        return self.path.rpartition("/")[2]

    @property
    def suffix(self) -> str:
        return PurePosixPath(self.name).suffix

    @property
    def entry(self) -> Entry:
        self.known = self.known or entries(self.session, [self.path])[0]
        return self.known

    def is_file(self) -> bool:
        return self.entry.kind == "file"

    def is_dir(self) -> bool:
        return self.entry.kind == "folder"

    def exists(self) -> bool:
        return self.entry.kind != "missing"

    def iterdir(self) -> Iterator["RemotePath"]:
        for e in self.session.client.list_source(self.path):
            yield RemotePath(self.session, f"{self}/{e.name}", Entry(e.kind, e.size_bytes, e.pin))

    def read(self, start: int = 0, stop: int | None = None) -> bytes:
        """Takes the bounds of a slice. Raises DataLoss if the file has changed."""
        span = range(self.entry.size_bytes)[start:stop]
        return self.session.client.read_source(self.path, span.start, len(span), self.entry.pin)

    def glob(self, pattern: list[str]) -> Iterator["RemotePath"]:
        """As `glob.glob` with `recursive`, for a pattern that is split at its slashes."""
        if not pattern:
            yield from [self] if self.exists() else []
        elif not glob.has_magic(first := pattern[0]):
            yield from (self / first).glob(pattern[1:])
        elif self.is_dir():
            if first == "**":
                yield from self.glob(pattern[1:])
            for child in self.iterdir():
                is_hidden = child.name.startswith(".") and not first.startswith(".")
                if not is_hidden and fnmatch.fnmatchcase(child.name, first):
                    yield from child.glob(pattern if first == "**" else pattern[1:])


AnyPath = Path | RemotePath
