"""Makes S3 refuse the puts that an overtaken mirror has announced, whenever they land.

Each has a condition: that its object has some tag, or is missing. So such an object gets other
bytes that read alike, and a missing chunk is stored as fill.
"""

import json
from collections.abc import Iterable, Iterator, Mapping
from typing import TYPE_CHECKING, Any

from numcodecs import Blosc, Zstd
from zarr.storage import MemoryStore, StorePath

from upwell._files import zarr_target
from upwell._files.claiming import Write
from upwell._mirror.ledger import Ledger
from upwell._mirror.strays import chunk_of

if TYPE_CHECKING:
    from upwell._files.bucket import Bucket

MAX_PADDING = 64


def _fill_chunk(document: Mapping[str, Any]) -> bytes:
    files: dict[str, Any] = {}
    chunks = document["chunk_grid"]["configuration"]["chunk_shape"]
    array = zarr_target.opened(StorePath(MemoryStore(files)), {**document, "shape": chunks})
    array.with_config({"write_empty_chunks": True})[...] = array.fill_value
    return bytes(files.popitem()[1].to_bytes())


def _spellings(data: bytes, document: Mapping[str, Any] | None) -> Iterator[bytes]:
    """Of a chunk of that array, or else of a document. A frame says how it was compressed."""
    if document is None:
        yield from (data + b" " * count for count in range(1, MAX_PADDING))
    elif document["codecs"][-1]["name"] == "blosc":
        cells = Blosc().decode(data)
        for name in ("zstd", "lz4", "zlib", "blosclz"):
            yield from (Blosc(name, 1, shuffle).encode(cells) for shuffle in range(3))
    else:
        cells = Zstd().decode(data)
        yield from (Zstd(level, is_on).encode(cells) for level in (1, 9) for is_on in (True, False))


class Pins:
    """For the puts among `writes`."""

    def __init__(self, place: "Bucket", writes: Iterable[Write]) -> None:
        self._place, self._tags = place, dict[str, set[str]]()
        for key, tag in writes:
            if tag is not None:
                self._tags.setdefault(key, set()).add(tag)

    def _document(self, key: str, ledger: Ledger) -> Any:
        """That of the array which has this chunk, or None."""
        chunk = chunk_of(key, ledger)
        found = chunk and self._place.get(zarr_target.key_of(chunk[0]))
        return json.loads(found[0]) if found else None

    def fill_of(self, key: str, ledger: Ledger) -> bytes | None:
        """What stands for that chunk while it is missing, if a put could create it."""
        document = "" in self._tags.get(key, ()) and self._document(key, ledger)
        return _fill_chunk(document) if document else None

    def _pin(self, key: str, ledger: Ledger) -> str:
        data, tag = self._place.get(key) or (b"", "")
        if not tag and (fill := self.fill_of(key, ledger)):
            data, tag = fill, self._place.put(key, fill)
        if not tag or tag not in self._tags[key]:
            return tag
        document = self._document(key, ledger)
        if document or key.rpartition("/")[2] == zarr_target.key_of(""):
            tags = (self._place.put(key, own) for own in _spellings(data, document))
            return next((own for own in tags if own not in self._tags[key]), tag)
        return tag

    def pinned(self, ledger: Ledger) -> dict[str, str]:
        """Gives the tags that the objects have afterwards. One that was compared between two calls
        with the same answer is right, and stays so."""
        return {key: self._pin(key, ledger) for key in sorted(self._tags)}
