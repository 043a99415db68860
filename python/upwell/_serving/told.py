"""Remembers what each client was told of an array, so that it is never sent another's cells."""

import hashlib
import mmap
from dataclasses import dataclass

from upwell import _native
from upwell._fills import MARKER_KEYS
from upwell.errors import Dropped

SLOTS = 1 << 22  # A newer entry replaces the one in its slot.
_DIGEST_BYTES = 8
_MEANING_KEYS = (*MARKER_KEYS, "_Unsigned", "_Encoding", "units", "calendar", "dtype")
# The workers share it, since a client's requests go to any of them. A slot has two digests.
_table = mmap.mmap(-1, SLOTS * 2 * _DIGEST_BYTES)


def _digest(*parts: object) -> bytes:
    return hashlib.blake2b(ascii(parts).encode(), digest_size=_DIGEST_BYTES).digest()


@dataclass(frozen=True)
class Told:
    client: tuple[object, ...]  # All that tells it from others.

    def _entry(self, info: _native.ArrayInfo) -> tuple[slice, bytes, bytes]:
        key = _digest(self.client, info.spec.name)
        start = int.from_bytes(key) % SLOTS * 2 * _DIGEST_BYTES
        meaning = _digest(info.id, *map(info.spec.attributes.get, _MEANING_KEYS))
        return slice(start, start + 2 * _DIGEST_BYTES), key, meaning

    def note(self, info: _native.ArrayInfo) -> None:
        slot, key, meaning = self._entry(info)
        _table[slot] = key + meaning

    def check(self, info: _native.ArrayInfo) -> None:
        slot, key, meaning = self._entry(info)
        if (known := _table[slot]).startswith(key) and known != key + meaning:
            raise Dropped(f"{info.spec.name!r} was replaced since you opened it; open it again")
