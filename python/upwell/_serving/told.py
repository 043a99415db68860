"""Remembers what clients were told of an array, so that they are never sent another's cells.

The notes are in a database that outlasts the server. Those of one user and machine share it.
"""

import hashlib
import re
import sqlite3
import threading
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from upwell import _native
from upwell._fills import MARKER_KEYS
from upwell.errors import Dropped

MEANING_KEYS = (*MARKER_KEYS, "_Unsigned", "_Encoding", "units", "calendar", "dtype")
# People use these by hand, so they may ask for a chunk without having read any metadata.
_PLAIN_TOOLS = re.compile(r"curl/|Wget/|[Pp]ython-(httpx|requests|urllib)|$")
_own = threading.local()


def _digest(*parts: object) -> bytes:
    return hashlib.blake2b(ascii(parts).encode(), digest_size=12).digest()


def connect(file: Path) -> sqlite3.Connection:
    notes = sqlite3.connect(file, timeout=30, isolation_level=None)
    notes.executescript(
        "PRAGMA journal_mode=WAL; PRAGMA synchronous=NORMAL;"
        "CREATE TABLE IF NOT EXISTS told (key BLOB PRIMARY KEY, value BLOB)"
    )
    return notes


def outdated(name: str) -> Dropped:
    return Dropped(f"{name!r} may have been replaced since you opened it; open it again")


@dataclass(frozen=True)
class Told:
    file: Path
    address: tuple[object, ...]  # The token, and which version it asks for.
    machine: str | None
    agent: str
    version: int  # A snapshot's, whose name may pass to another.

    @property
    def _notes(self) -> sqlite3.Connection:
        if not hasattr(_own, "notes"):
            _own.notes = connect(self.file)
        return _own.notes  # type: ignore[no-any-return]

    def _find(self, *key: object) -> tuple[bytes | None, int]:
        """The note, and a number that is higher for newer ones."""
        query = "SELECT value, rowid FROM told WHERE key = ?"
        return self._notes.execute(query, [_digest(self.address, key)]).fetchone() or (None, 0)

    def _put(self, value: bytes, *key: object) -> None:
        if self._find(*key)[0] != value:
            query = "REPLACE INTO told VALUES (?, ?)"
            self._notes.execute(query, [_digest(self.address, key), value])

    def meaning(self, *infos: _native.ArrayInfo) -> bytes:
        facts = [(info.id, *map(info.spec.attributes.get, MEANING_KEYS)) for info in infos]
        return _digest(self.version, facts)

    def note(self, info: _native.ArrayInfo) -> None:
        self._put(self.meaning(info), info.spec.name, self.machine, self.agent)

    def check(self, info: _native.ArrayInfo) -> None:
        if self._find(info.spec.name, self.machine, self.agent)[0] not in (
            None,
            self.meaning(info),
        ):
            raise outdated(info.spec.name)

    def spelling_for(self, name: str, form: object, spellings: Sequence[str]) -> str:
        """One of the ways to spell a chunk's key, by which a client that is told of the array in
        this `form` will differ from those that know earlier ones."""
        if _PLAIN_TOOLS.match(self.agent):
            return spellings[0]
        told, wanted = {one: self._find(name, one) for one in spellings}, _digest(form)
        chosen = min(told, key=lambda one: (told[one][0] != wanted, told[one][1]))
        self._put(wanted, name, chosen)
        return chosen

    def check_spelling(self, name: str, form: object, spelling: str) -> None:
        if not _PLAIN_TOOLS.match(self.agent) and self._find(name, spelling)[0] != _digest(form):
            raise outdated(name)
