"""Serves the views of a forecast.

Each published step changes what a view's indices mean, and an address never shows two versions. So
a view is served from a snapshot: a named one, or one that the server takes and keeps for a while.
"""

import contextlib
import functools
import os
import threading
import time
from collections import deque
from dataclasses import replace

from upwell._catalog import join
from upwell._serving.addresses import MAP_PROTOCOLS, Address
from upwell._serving.joining import served_view
from upwell._serving.public import SERVED_PREFIX, PublicSession
from upwell._session import Session
from upwell._views.posing import posed
from upwell.errors import Dropped, Error, InvalidArgument, NotFound, PermissionDenied

KEPT_S = 3600
SHARED_S = 60
LOOK_PERIOD_S = 10
MAX_KEPT = 64  # For one caller, by one worker. Past that, its oldest ends.
MAX_OPEN_VIEWS = 16

_kept: dict[tuple[Session, str], deque[tuple[float, Session]]] = {}
_lock, _sharing = threading.Lock(), threading.Lock()
_LATEST = "/latest"  # No group has that name.


def _release_old() -> None:
    due = []
    with _lock:
        for caller, own in list(_kept.items()):
            while own and (len(own) > MAX_KEPT or own[0][0] < time.monotonic()):
                due.append(own.popleft()[1])
            if not own:
                del _kept[caller]
    for frozen in due:
        with contextlib.suppress(Error):  # It then ends for want of renewal.
            frozen.leave()


def _keep_releasing() -> None:
    while True:
        time.sleep(LOOK_PERIOD_S)
        _release_old()


@functools.cache
def _start_releasing() -> None:
    threading.Thread(target=_keep_releasing, daemon=True).start()


def _frozen(live: Session, group: str) -> Session:
    snapshot = live.client.take_snapshot(0, group, SERVED_PREFIX)
    return replace(live, snapshot=snapshot, temporary=True, process=os.getpid())


def is_shared(live: Session, snapshot: str, taken_at: float) -> bool:
    """Whether a new caller may have it. It would last nearly as long as one of its own, and no
    purge has ended it."""
    with contextlib.suppress(NotFound):
        return time.monotonic() < taken_at + SHARED_S and bool(live.at(snapshot))
    return False


def _keep(live: Session, queue: str, frozen: Session) -> str:
    with _lock:
        _kept.setdefault((live, queue), deque()).append((time.monotonic() + KEPT_S, frozen))
    _start_releasing()
    _release_old()
    assert frozen.snapshot
    return frozen.snapshot.info.name


def _take_snapshot(live: Session, group: str) -> str:
    """The public shares its snapshots, or one of its callers could end the others' addresses."""
    if not isinstance(live, PublicSession):
        return _keep(live, "", _frozen(live, group))
    top = live.top_of(group)
    with _sharing:
        with _lock:
            ends_at, last = own[-1] if (own := _kept.get((live, top))) else (0.0, None)
        if last and last.snapshot and is_shared(live, last.snapshot.info.name, ends_at - KEPT_S):
            return last.snapshot.info.name
        return _keep(live, top, _frozen(live, top))


def take_latest(live: Session, group: str) -> str:
    """These end only each other, and no address that /current gave."""
    return _keep(live, _LATEST, _frozen(live, group))


def group_in(session: Session, address: Address) -> str:
    """The longest start of its path that names a group. So the nodes judge every request."""
    path = address.dataset
    if address.protocol == "dap" and not address.asks_current:
        path = path.rpartition(".")[0] or path
    found, name, denial = "", "", None
    for last in filter(None, path.split("/")):
        try:
            if (name := join(name, last)) not in session.list(name, levels=0).groups:
                if found:
                    break
                continue  # It may lie above the snapshot.
            found = name
        except PermissionDenied as error:
            denial = denial or error
    if not found:
        raise denial or NotFound(f"there is no group {path!r}")
    return found


@functools.lru_cache(MAX_OPEN_VIEWS)
def _snapshot(live: Session, name: str) -> Session:
    return live.at(name)


@functools.lru_cache(MAX_OPEN_VIEWS)
def _opener(frozen: Session, group: str, kind: str) -> tuple[threading.Lock, list[Session]]:
    """The many requests that follow an opening then wait for one view."""
    return threading.Lock(), []


def _posed(live: Session, address: Address) -> Session:
    frozen = _snapshot(live, str(address.snapshot))
    group, kind = group_in(frozen, address), str(address.view)
    if address.protocol in MAP_PROTOCOLS and not address.asks_current:
        return frozen  # They open the view themselves.
    lock, known = _opener(frozen, group, kind)
    with lock:
        known[:] = known or [posed(served_view(frozen, group, kind, is_addressed=True))]
    return known[0]


def showing(live: Session, address: Address) -> tuple[Session, Address]:
    """A session in which the address's group is its view, and the address with its snapshot."""
    current = f"/current{replace(address, at=0, life=0, snapshot=None, path='NAME')}"
    if address.snapshot is None:
        if not address.asks_current:
            raise InvalidArgument(f"a view changes with every step; ask {current} for its address")
        address = replace(address, snapshot=_take_snapshot(live, address.dataset))
    with contextlib.suppress(NotFound):
        return _posed(live, address), address
    try:
        now = live.at(str(address.snapshot))
    except NotFound:
        raise Dropped(f"the snapshot of this address has ended; ask {current} again") from None
    known = _snapshot(live, str(address.snapshot)).snapshot
    if now.snapshot and known and now.snapshot.info.version != known.info.version:
        _snapshot.cache_clear()  # Its name has passed to another.
    return _posed(live, address), address
