"""Lets a Zarr client at /latest notice a chunk of another version than the one that it opened.

An array's metadata names a checksum whose seed stands for the version, and each chunk is sealed
with the seed of its own. The metadata travels with the client's array, to dask's workers too.
"""

from dataclasses import replace
from typing import Any

import numcodecs

from upwell._serving.addresses import Address, Outdated
from upwell._serving.versions import address_now
from upwell._serving.views import Query, fetch_dated

_CODEC = numcodecs.JenkinsLookup3  # No other checksum of Zarr takes a seed.
_SEEDS = 1 << 32


def _now(query: Query, array: str) -> Address:
    return address_now(query, query.address, query.listed(fetch_dated, array, 0))


def _seed(address: Address) -> int:
    return (address.at + address.life) % _SEEDS


def at_newest(query: Query, array: str) -> Query:
    """For a chunk of that array: the version that is good now, and its seed."""
    if not query.address.latest or query.seal is not None:
        return query
    now = _now(query, array)
    return replace(query, address=replace(now, path=query.address.path), seal=_seed(now))


def codec_for(query: Query, array: str) -> dict[str, Any] | None:
    """For its metadata. A chunk's request does not say which group its client opened, so the seed
    is the array's own. It may not be newer than the rest of the metadata."""
    if not query.address.latest:
        return None
    if (seed := query.seal) is None:
        now = _now(query, array)
        if now.at > query.address.at or now.life != query.address.life:
            raise Outdated(f"{array!r} has changed", now)
        seed = _seed(now)
    return {"id": _CODEC.codec_id, "initval": seed}


def sealed(query: Query, chunk: Any) -> Any:
    return chunk if query.seal is None else _CODEC(query.seal).encode(chunk)
