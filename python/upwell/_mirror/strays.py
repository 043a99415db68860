"""Undoes the requests to S3 that have landed after their mirror lost its claim."""

import re
from collections.abc import Callable, Iterable
from dataclasses import replace
from typing import TYPE_CHECKING

from upwell._files import zarr_target
from upwell._files.claiming import Write
from upwell._mirror.ledger import Ledger
from upwell._mirror.regions import overlap, region_of

if TYPE_CHECKING:
    from upwell._files.bucket import Bucket

Boxes = dict[int, list[list[range]]]  # By the id of their array.


def chunk_of(key: str, ledger: Ledger) -> tuple[str, list[range]] | None:
    """The array of the copy that has that key, and its cells."""
    chunk = re.fullmatch("(.*)/c((?:/[0-9]+)*)", key)
    if not (chunk and (entry := ledger.arrays.get(chunk[1]))):
        return None
    at = [*map(int, chunk[2].split("/")[1:])] or [0]  # A scalar's key has no index.
    box = [range(i * n, (i + 1) * n) for i, n in zip(at, entry.chunks, strict=False)]
    return (chunk[1], box) if len(at) == len(entry.chunks) else None


def swept(
    place: "Bucket",
    ledger: Ledger,
    writes: Iterable[Write],
    fill_of: Callable[[str, Ledger], bytes | None],
    *,
    keeps_fill: bool,
) -> tuple[Ledger, Boxes]:
    """Deletes those of their keys that the copy must lack. For the others it gives a ledger that
    doubts their documents, and the boxes to compare. `fill_of` is that of `Pins`."""
    documents, boxes, unwanted = dict(ledger.documents), Boxes(), []
    for key in {key for key, _ in writes}:
        folder = key.rpartition("/")[0]
        if key == zarr_target.key_of(folder) and folder in documents:
            documents[folder] = ""
            continue
        fill = fill_of(key, ledger)
        is_pin = fill is not None and (place.get(key) or [None])[0] == fill
        is_used = False
        if chunk := chunk_of(key, ledger):
            entry = ledger.arrays[chunk[0]]
            if is_used := all(overlap(entry.used, region_of(chunk[1]))):
                boxes.setdefault(entry.id, []).append(chunk[1])
        if not (keeps_fill if is_pin else is_used):
            unwanted.append(key)
    place.delete(filter(place.has, unwanted))
    return replace(ledger, documents=documents), boxes
