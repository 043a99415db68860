"""The one guard before all that overwrites or deletes files. It knows which are still needed."""

import contextlib
import functools
import itertools
import os
import re
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

from upwell import _native
from upwell._files.remote import BUCKET_SCHEME
from upwell._session import Session
from upwell.errors import DataLoss, NotFound

# An archive, a backup or a node's directory always has one of these. See docs/formats.md.
_OF_A_CLUSTER = re.compile(
    r"(^|/)((cluster|backup)/[0-9a-f]{16}[-\w]*|recovery/\d{20}(\.copy)?|journal-v1-\w+)$"
)


def files_below(folder: Path) -> Iterator[str]:
    return (f"{at}/{name}" for at, _, names in os.walk(folder) for name in names)


def _with_links(source: str) -> Iterator[str]:
    """An attached file or Zarr array, and the symbolic links through which its chunks are read."""
    yield source
    folders, seen = [source], set()
    while folders:
        if (folder := os.path.realpath(folders.pop())) in seen:
            continue
        seen.add(folder)
        with (
            contextlib.suppress(FileNotFoundError, NotADirectoryError, PermissionError),
            os.scandir(folder) as entries,
        ):
            for entry in entries:
                if entry.is_symlink():
                    yield entry.path
                if not entry.is_file(follow_symlinks=False) and os.path.isdir(entry):
                    folders.append(entry.path)


def _inside(place: Path, file: str) -> str | None:
    """Under whatever name the file was attached. "" is the place itself."""
    for path in map(Path, (os.path.realpath(file), file)):
        for above in (path, *path.parents):
            is_named = above.name == place.name and above.parent.is_dir()
            if is_named and above.parent.samefile(place.parent):
                return "/".join(path.relative_to(above).parts)
    return None


def _inside_bucket(place: str, file: str) -> str | None:
    return file[len(place) + 1 :] if f"{file}/".startswith(f"{place}/") else None


class Guard:
    """For one path or s3:// address. Its checks raise FileExistsError."""

    def __init__(self, session: Session, place: str) -> None:
        self._client, self._place = session.client, place
        self._known: dict[tuple[int, int], set[str]] = {}

    def _used_by(self, user: _native.SourceUser) -> set[str]:
        """Its files here, relative to the place. The nodes do not name those of a hidden array."""
        place = self._place
        inside, spellings = functools.partial(_inside_bucket, place), [place]
        if not place.startswith(BUCKET_SCHEME):
            inside = functools.partial(_inside, path := Path(place))
            spellings.append(str(path.parent.resolve() / path.name))
        with contextlib.suppress(NotFound, DataLoss):  # It reads no file any more.
            files = self._client.list_attached(user.array, [] if user.name else spellings)
            paths: Iterable[str] = (file.path for file in files)
            if not place.startswith(BUCKET_SCHEME):
                paths = itertools.chain.from_iterable(map(_with_links, paths))
            return {key for key in map(inside, paths) if key is not None}
        return set()

    def check_sources(self, is_touched: Callable[[str], bool] = lambda _: True) -> None:
        """Spares the files of every user's arrays, also of those that only a snapshot or a moment
        of history has. `is_touched` tells whether a file or Zarr array within is to change."""
        users, known = self._client.list_source_users(), self._known
        self._known = {}
        for user in sorted(users, key=lambda user: user.is_deleted):
            key = user.array, user.stop
            used = self._known[key] = known[key] if key in known else self._used_by(user)
            if "" not in used and not any(map(is_touched, used)):
                continue
            whose = f"the attached array {user.name!r}" if user.name else "another user's array"
            if user.is_deleted:
                whose += ", which a snapshot or its history keeps until it is purged"
            raise FileExistsError(f"{self._place} holds the cells of {whose}; write elsewhere")

    def check_removable(self, files: Iterable[str]) -> None:
        """For a place that is to go with all the `files` that it holds."""
        self.check_sources()
        if file := next(filter(_OF_A_CLUSTER.search, files), None):
            raise FileExistsError(
                f"{self._place} holds a backup or a cluster's own data, such as {file}; move that "
                "away first"
            )
