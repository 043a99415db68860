"""Connections to the cluster and open arrays, kept apart for each token that callers have shown.

Nothing here remembers rights or cells, so the nodes judge every request. All is thread-safe.
"""

import functools
import re
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, NamedTuple, TypeVar

from upwell import _native
from upwell._array import Array
from upwell._session import Endpoint, Session
from upwell.errors import NotFound, PermissionDenied

T = TypeVar("T")

# Past these, the least recently used is closed, and opened again when it is needed.
MAX_CALLERS = 64
MAX_SNAPSHOTS = 64
MAX_OPEN_ARRAYS = 1024


class UnknownCaller(PermissionDenied):
    """The token is not one of the cluster's."""


def _is_hidden(name: str) -> bool:
    return "/." in f"/{name}"


@dataclass(frozen=True)
class CallerSession(Session):
    """Has the rights of one token, but lists no name with a part that begins with a dot."""

    def list(
        self, name: str, levels: int | None = None, *, missing_ok: bool = True
    ) -> _native.Listing:
        listing = super().list(name, levels, missing_ok=missing_ok)
        if _is_hidden(listing.name or _native.plain_name(name)):
            if missing_ok:
                return _native.Listing()
            raise NotFound("names that begin with a dot are not served")
        if listing.lacks_moved and levels == 0:  # What is kept of a snapshot is checked by this.
            raise PermissionDenied(
                f"{listing.name!r} has been moved out of your reach since this snapshot"
            )
        groups, arrays = listing.groups, listing.arrays
        if len(shown := [a for a in arrays if not _is_hidden(a.spec.name)]) < len(arrays):
            listing.arrays = shown
        if any(map(_is_hidden, groups)):
            listing.groups = {path: own for path, own in groups.items() if not _is_hidden(path)}
        return listing


@functools.lru_cache(MAX_CALLERS)
def session_for(endpoint: Endpoint, token: str) -> Session:
    if not re.fullmatch(r"[ -~]{1,1024}", token):
        raise UnknownCaller("that is not a token; send the text of your file `token`")
    try:
        client = endpoint.connect(token)
    except PermissionDenied as error:
        raise UnknownCaller("the cluster does not know this token, or it was revoked") from error
    return CallerSession(endpoint, client, read_only=True)


@functools.lru_cache(MAX_SNAPSHOTS)
def _last_known(live: Session, snapshot: str) -> list[Session]:
    """Holds at most one. Finding a snapshot by its name lists all of them, which is slow."""
    return []


def in_snapshot(live: Session, snapshot: str, use: Callable[[Session], T]) -> T:
    known = _last_known(live, snapshot)
    for session in known[:]:
        try:
            return use(session)
        except NotFound:  # Its name may have passed to another.
            known.clear()
    session = live.at(snapshot)
    if not (session.snapshot and session.snapshot.info.lasting):
        raise NotFound(f"{snapshot!r} is not a named snapshot")
    known[:] = [session]
    return use(session)


@functools.lru_cache(MAX_OPEN_ARRAYS)
def shared_handle(session: Session, array: int) -> Array:
    """One caller's requests share it, so that the prefetcher sees their sweep."""
    return Array(session, session.open_array(array))


class Recalled(NamedTuple):
    version: tuple[int, int] | None = None  # The cluster's life, and the log's position.
    listings: dict[Any, Any] | None = None  # All were made after that version was seen.


@functools.lru_cache(MAX_CALLERS)
def recalled_by(live: Session) -> list[Recalled]:
    """Holds exactly one. See recalling.py."""
    return [Recalled()]


def forget_all() -> None:
    for cache in (session_for, _last_known, shared_handle, recalled_by):
        cache.cache_clear()
