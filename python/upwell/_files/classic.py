"""Finds where the variables of a classic netCDF file lie, which the library does not tell."""

import math
import os
from dataclasses import dataclass
from typing import Any

SIGNATURES = (b"CDF\x01", b"CDF\x02", b"CDF\x05")
MAX_NAME_BYTES = 1 << 16

_CELL_BYTES = {1: 1, 2: 1, 3: 2, 4: 4, 5: 4, 6: 8, 7: 1, 8: 2, 9: 4, 10: 8, 11: 8}  # By type.


@dataclass(frozen=True)
class Slabs:
    """A variable's cells, big-endian and in C order: one slab, or one in each record."""

    offset: int
    size_bytes: int
    stride_bytes: int | None  # From record to record.
    records: int

    @property
    def starts(self) -> range:
        if self.stride_bytes is None:
            return range(self.offset, self.offset + 1)
        return range(self.offset, self.offset + self.records * self.stride_bytes, self.stride_bytes)


@dataclass(frozen=True)
class Header:
    variables: dict[str, Slabs]

    @property
    def file_bytes(self) -> int:
        """The least that holds all cells."""
        ends = (v.starts[-1] + v.size_bytes for v in self.variables.values() if v.starts)
        return max(ends, default=0)


def _padded(size_bytes: int) -> int:
    return size_bytes + -size_bytes % 4


class _Fields:
    def __init__(self, raw: Any, version: int) -> None:
        self._raw, self._count_bytes = raw, 8 if version == 5 else 4

    def _take(self, size_bytes: int) -> Any:
        if len(field := self._raw.read(size_bytes)) < size_bytes:
            raise OSError("its header is cut short")
        return field

    def number(self, size_bytes: int) -> int:
        return int.from_bytes(self._take(size_bytes))

    def name(self) -> str:
        if (size_bytes := self.count()) > MAX_NAME_BYTES:
            raise OSError("its header is damaged")
        return str(self._take(_padded(size_bytes))[:size_bytes], errors="replace")

    def count(self) -> int:
        return self.number(self._count_bytes)

    def skip_values(self, cell_bytes: int = 1) -> None:
        self._raw.seek(_padded(self.count() * cell_bytes), os.SEEK_CUR)

    def list_length(self) -> int:
        self.number(4)  # What it is a list of.
        return self.count()

    def dimension(self) -> int:
        self.skip_values()
        return self.count()

    def skip_attributes(self) -> None:
        for _ in range(self.list_length()):
            self.skip_values()
            self.skip_values(_CELL_BYTES[self.number(4)])


def read_header(raw: Any) -> Header | None:
    """None for a file of another format. Raises OSError if the header is cut short, and
    LookupError or OverflowError if it is damaged."""
    raw.seek(0)
    if (signature := raw.read(4)) not in SIGNATURES:
        return None
    fields = _Fields(raw, version := signature[3])
    records = fields.count()
    dims = [fields.dimension() for _ in range(fields.list_length())]
    fields.skip_attributes()
    found = {}
    for _ in range(fields.list_length()):
        name = fields.name()
        shape = [dims[fields.count()] for _ in range(fields.count())]
        fields.skip_attributes()
        size_bytes = _CELL_BYTES[fields.number(4)] * math.prod(filter(None, shape))
        fields.count()  # Its size again, which overflows for a large variable.
        found[name] = fields.number(4 if version == 1 else 8), size_bytes, 0 in shape
    in_record = [size_bytes for _, size_bytes, is_record in found.values() if is_record]
    stride = in_record[0] if len(in_record) == 1 else sum(map(_padded, in_record))
    return Header(
        {
            name: Slabs(offset, size_bytes, stride if is_record else None, records)
            for name, (offset, size_bytes, is_record) in found.items()
        }
    )
