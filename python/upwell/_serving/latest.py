"""The addresses under /latest, at which each opening gets the newest version and keeps to it.

Every request is answered as an address of one version. The client carries that version: OPeNDAP's
in a cookie, and Zarr's in a checksum, which seals.py makes. journal/latest.md has the reasons.
"""

import contextlib
import re
import zlib
from collections.abc import Callable
from dataclasses import dataclass, replace

from upwell._catalog import Contents
from upwell._serving import dap, forecasts, view_states, zarr_store
from upwell._serving.addresses import Address, OpenAgain, Outdated
from upwell._serving.dap_types import is_netcdf
from upwell._serving.versions import MAX_TRIES, address_now
from upwell._serving.views import Query, Reply, fetch_dated
from upwell.errors import Dropped, InvalidArgument, Unavailable

_PIN = re.compile(
    r"(dds|das|both)\.([0-9]{1,19})\.([0-9]{1,20})\.([0-9]{0,18})\.([\w-]*)", re.ASCII
)


def _at_newest(query: Query, name: str, use: Callable[[Query, Contents], Reply]) -> Reply:
    for _ in range(MAX_TRIES):
        found = fetch_dated(query.session, name)
        now = replace(address_now(query, query.address, found), path=query.address.path)
        with contextlib.suppress(Outdated):
            return use(replace(query, address=now), found)
    raise Unavailable(f"{name!r} changes too often to be opened; use a named snapshot")


def _in_view(query: Query, address: Address) -> Query:
    posed, shown = forecasts.showing(query.session, address)
    found = fetch_dated(posed, forecasts.group_in(posed, shown), 0)
    return replace(
        query, session=posed, address=replace(shown, at=found.reused_at, life=found.life)
    )


def _zarr(query: Query) -> Reply:
    address = query.address
    if address.view:
        snapshot, seal = view_states.newest(query)
        shown = _in_view(query, replace(address, snapshot=snapshot))
        return zarr_store.answer(replace(shown, seal=seal))
    if zarr_store.is_chunk(address.path):
        return zarr_store.answer(query)  # It finds the chunk's array, and that one's version.
    name = zarr_store.name_of_document(address.path)
    return _at_newest(query, name, lambda now, _: zarr_store.answer(now))


@dataclass(frozen=True)
class _Pin:
    """What a client of OPeNDAP has opened."""

    after: str  # The last part of the metadata that it was given, or "both" once it has opened.
    address: Address

    @classmethod
    def parse(cls, text: str, asked: Address) -> "_Pin | None":
        if (found := _PIN.fullmatch(text)) is None:
            return None
        after, at, life, first, snapshot = found.groups()
        if bool(snapshot) != bool(asked.view) or bool(first) != (asked.first is not None):
            return None
        shown = replace(asked, at=int(at), life=int(life), snapshot=snapshot or None)
        return cls(after, replace(shown, first=int(first) if first else None))

    def __str__(self) -> str:
        own = self.address
        first = "" if own.first is None else own.first
        return f"{self.after}.{own.at}.{own.life}.{first}.{own.snapshot or ''}"


def _read(query: Query, pin: _Pin) -> Reply:
    if pin.address.view:
        return dap.answer(_in_view(query, pin.address))
    return dap.answer(replace(query, address=pin.address))


def _describe(query: Query, name: str, part: str, begun: _Pin | None) -> tuple[Reply, _Pin]:
    """`begun` is the other part of this opening's metadata. No cell has been given yet, so only
    the meaning must be the same."""
    if query.address.view:
        snapshot = begun.address.snapshot if begun else view_states.newest(query)[0]
        pin = _Pin(part, replace(query.address, snapshot=snapshot))
        return _read(query, pin), pin
    pins = []

    def use(now: Query, found: Contents) -> Reply:
        old, new = begun.address if begun else now.address, now.address
        if found.reused_at > old.at or (new.life, new.first) != (old.life, old.first):
            raise Dropped(f"{name!r} changed its meaning while you were opening it")
        pins.append(_Pin(part, new if part == "dds" else old))  # The shape's cookie is of the .dds.
        return dap.answer(now)

    return _at_newest(query, name, use), pins[-1]


def _dap(query: Query) -> Reply:
    name, part = dap.split(query.address.path)
    key = f"upwell-at-{zlib.crc32(str(query.address.of_dataset(name)).encode()):08x}"
    pin = _Pin.parse(query.cookies.get(key, ""), query.address)
    if part == "dods" and pin is None:
        raise InvalidArgument(
            f"no cookie says which version of {name!r} you opened; ask for its .dds first and let "
            "cookies pass, or ask /current for an address"
        )
    try:
        if pin and (part == "dods" or (part == "dds" and query.constraint)):
            return _read(query, pin)
        begun = pin if pin and pin.after not in (part, "both") else None
        reply, new = _describe(query, name, part, begun)
        if begun and not is_netcdf(query.agent):  # That one asks for the .dds once more.
            new = replace(new, after="both")
        return replace(reply, cookies={**reply.cookies, key: str(new)})
    except OpenAgain as error:
        error.cookies = {**error.cookies, key: ""}
        raise
    except Dropped as error:
        if pin is None or not (isinstance(error, Outdated) or part != "dods"):
            raise
        # netCDF's client goes on after a failed .das, so the .dds that follows must fail too.
        left = {"das": {key: str(replace(pin, after="das"))}, "dds": {key: ""}}.get(part, {})
        raise OpenAgain(error, left) from None


def answer(query: Query) -> Reply:
    return _dap(query) if query.address.protocol == "dap" else _zarr(query)
