"""Names what a forecast's views show now, so that all servers seal their chunks alike.

Each server takes snapshots of its own. Two show the same if the published steps are the same, and
no step that was noted as served has changed between them.
"""

import functools
import threading
import time
import zlib
from dataclasses import replace

from upwell import _native
from upwell._catalog import Contents
from upwell._serving import forecasts
from upwell._serving.addresses import Address
from upwell._serving.versions import MAX_TRIES, Shown, address_now, note_served
from upwell._serving.views import Query, Steps, fetch_dated
from upwell._session import Session
from upwell._spec import dims_of
from upwell.errors import Unavailable


def _viewed(address: Address, top: Contents) -> list[Shown]:
    """A view shows nothing of an array that has steps and has published none."""
    return [
        Shown(address, info, Steps())
        for _, group in top.walk()
        for info in group.arrays.values()
        if info.published or info.late or group.steps_dim() not in dims_of(info.spec)
    ]


def _viewed_shape(info: _native.ArrayInfo) -> list[int]:
    """Steps that are not published yet change no view."""
    lengths = enumerate(info.spec.shape)
    return [length for axis, length in lengths if not (info.published and axis == info.order_dim)]


def _state(query: Query, top: Contents, viewed: list[Shown]) -> str:
    groups = [(path, group.id, sorted(group.attributes.items())) for path, group in top.walk()]
    arrays = [
        (
            (info.id, info.spec.name, sorted(info.spec.attributes.items()), info.restarts),
            [[(run.start, run.stop) for run in runs] for runs in (info.published, info.dropped)],
            (one.settled(), _viewed_shape(info)),
        )
        for one, info in ((one, one.info) for one in viewed)
    ]
    return repr((str(address_now(query, query.address, top)), groups, arrays))


def _noted_state(query: Query, group: str) -> str:
    top = fetch_dated(query.session, group)
    viewed = _viewed(query.address, top)
    note_served(query, [(one.info, one.settled()) for one in viewed])
    return _state(query, top, viewed)


@functools.lru_cache(forecasts.MAX_OPEN_VIEWS)
def _last_taken(live: Session, group: str) -> tuple[threading.Lock, dict[str, tuple[str, float]]]:
    """At most one snapshot and when it was taken, under its state."""
    return threading.Lock(), {}


def newest(query: Query) -> tuple[str, int | None]:
    """A snapshot of the group that the address lies in, and for Zarr the seed of its seals."""
    live, group = query.session, forecasts.group_in(query.session, query.address)
    needs_seed = query.address.protocol == "zarr"
    query = replace(query, address=Address("zarr", group))
    lock, taken = _last_taken(live, group)
    state = _noted_state(query, group)
    with lock:
        for _ in range(MAX_TRIES):
            if state in taken and forecasts.is_shared(live, *taken[state]):
                return taken[state][0], zlib.crc32(state.encode()) if needs_seed else None
            snapshot = forecasts.take_latest(live, group)
            before, state = state, _noted_state(query, group)
            taken.clear()
            if state == before:
                taken[state] = snapshot, time.monotonic()
            elif not needs_seed:
                return snapshot, None
    raise Unavailable(f"{group!r} changes too often to be opened; ask /current for its address")
