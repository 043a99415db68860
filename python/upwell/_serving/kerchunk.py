"""GDAL's address: a Kerchunk file, which holds the metadata of Zarr and lists every chunk.

In a Zarr store, GDAL takes a chunk that it cannot fetch for an absent one, and shows fill. It
knows that a listed chunk exists, so it fails, also when it reaches no server.
"""

import itertools
import json
import math
from typing import Any
from urllib.parse import quote, unquote

from upwell._catalog import join
from upwell._serving import zarr_store
from upwell._serving.addresses import GDAL_SUFFIX
from upwell._serving.views import Query, Reply
from upwell.errors import LimitExceeded, NotFound

MAX_LISTED_CHUNKS = 1_000_000


def _chunk_counts(array: dict[str, Any]) -> list[int]:
    """A scalar has the one chunk `0`."""
    lengths = zip(array["shape"], array["chunks"], strict=True)
    return [-(-length // chunk) for length, chunk in lengths] or [1]


def _references(query: Query, name: str) -> dict[str, Any]:
    tree = zarr_store.version_2_documents(query, name)
    arrays = {path: _chunk_counts(own[".zarray"]) for path, own in tree.items() if ".zarray" in own}
    if sum(map(math.prod, arrays.values())) > MAX_LISTED_CHUNKS:
        raise LimitExceeded(
            f"{name!r} has more than {MAX_LISTED_CHUNKS} chunks; open a group or an array within "
            "it, or export the part that you need"
        )
    found: dict[str, Any] = {
        join(path, key): json.dumps(document)
        for path, own in tree.items()
        for key, document in own.items()
    }
    for path, counts in arrays.items():
        # Relative to this file, so that it holds behind a proxy and names no other host.
        folder = quote(f"{name.rpartition('/')[2]}/{unquote(path)}".rstrip("/"))
        for position in itertools.product(*map(range, counts)):
            key = ".".join(map(str, position))
            found[join(path, key)] = [f"{folder}/{key}"]
    return found


def answer(query: Query) -> Reply:
    path = query.address.path
    if zarr_store.is_chunk(path):
        return zarr_store.answer(query)
    if not path.endswith(GDAL_SUFFIX) or not (name := path.removesuffix(GDAL_SUFFIX)):
        raise NotFound(f"there is no key {path!r}; give /gdal/NAME{GDAL_SUFFIX} to GDAL")
    listed = {"version": 1, "refs": _references(query, name)}
    return Reply("application/json", [json.dumps(listed).encode()])
