"""The one guard before all that overwrites or deletes files. It knows which are still needed."""

import contextlib
import os
import re
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

from upwell import _native
from upwell._files.claiming import MIRROR_FOLDER
from upwell._files.remote import BUCKET_SCHEME
from upwell._session import Session
from upwell.errors import DataLoss, NotFound

# An archive, a backup or a node's directory always has one of these. See docs/internals/formats.md.
_OF_A_CLUSTER = re.compile(
    r"(^|/)((cluster|backup)/[0-9a-f]{16}[-\w]*|recovery/\d{20}(\.copy)?|journal-v1-\w+)$"
)
_OF_ANOTHER_COPY = re.compile(rf"/{re.escape(MIRROR_FOLDER)}/|(^|/)snapshots/[0-9A-Z]{{20}}$")
_NAMES_PER_REQUEST = 1024


def _spellings(name: str) -> set[str]:
    """The nodes may lack this machine's links. A name that ends in "/" is written through."""
    if name.startswith(BUCKET_SCHEME):
        return {name.rstrip("/")}
    folder, last = os.path.split(name)
    return {name.rstrip("/"), os.path.join(os.path.realpath(folder), last).rstrip("/")}


def _above_here(names: Iterable[str], files: Iterable[str]) -> Iterator[str]:
    """The names that are or hold one of the files by this machine's own links and mounts."""
    local = (file for file in files if not file.startswith(BUCKET_SCHEME))
    paths = {Path(path) for file in local for path in (file, os.path.realpath(file))}
    folders: dict[str, list[Path]] = {}
    for above in paths.union(*(path.parents for path in paths)):
        folders.setdefault(above.name, []).append(above.parent)
    for name in names:
        for folder in folders.get(os.path.basename(name), ()):
            with contextlib.suppress(FileNotFoundError, NotADirectoryError, PermissionError):
                if folder.samefile(os.path.dirname(name)):
                    yield name


class Guard:
    """For one path or s3:// address. Its checks raise FileExistsError."""

    def __init__(self, session: Session, place: str) -> None:
        self._client, self._place = session.client, place
        self._unneeded: dict[tuple[int, int], set[str]] = {}

    def _needs(self, user: _native.SourceUser, names: list[str]) -> bool:
        """The nodes judge, since they see every array's files, and the links that they follow."""
        with contextlib.suppress(NotFound, DataLoss):  # It reads no file any more.
            for at in range(0, len(names), _NAMES_PER_REQUEST):
                if self._client.list_attached(user.array, names[at : at + _NAMES_PER_REQUEST]):
                    return True
            if names and user.name and not self._place.startswith(BUCKET_SCHEME):
                files = self._client.list_attached(user.array, [])
                return any(_above_here(names, (file.path for file in files)))
        return False

    def check_sources(self, touched: Callable[[str], Iterable[str]]) -> None:
        """Spares the files of every user's arrays, also of those that only a snapshot or a moment
        of history has. For the place, `touched` gives the names that may change with all below."""
        if not (users := self._client.list_source_users()):
            return
        names = {spelling for name in touched(self._place) for spelling in _spellings(name)}
        known, self._unneeded = self._unneeded, {}
        for user in sorted(users, key=lambda user: user.is_deleted):
            unneeded = known.get(key := (user.array, user.stop), set())
            if not self._needs(user, sorted(names - unneeded)):
                self._unneeded[key] = unneeded if names <= unneeded else names
                continue
            whose = f"the attached array {user.name!r}" if user.name else "another user's array"
            if user.is_deleted:
                whose += ", which a snapshot or its history keeps until it is purged"
            raise FileExistsError(f"{self._place} holds the cells of {whose}; write elsewhere")

    def check_removable(self, files: Iterable[str]) -> None:
        """For a place that is to go with all the `files` that it holds."""
        self.check_sources(lambda place: [place])
        for file in files:
            if _OF_A_CLUSTER.search(file):
                what = "a backup or a cluster's own data"
            elif _OF_ANOTHER_COPY.search(file.removeprefix(f"{self._place}/")):
                what = "another mirror or an Icechunk repository"
            else:
                continue
            raise FileExistsError(
                f"{self._place} holds {what}, such as {file}; move that away first"
            )
