"""What an import reads: a schema, and where each variable's cells lie."""

import bisect
import functools
import hashlib
from collections.abc import Callable, Hashable, Iterator, Sequence
from concurrent.futures import Executor
from dataclasses import dataclass, field, replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from upwell._blocks import BLOCK_BYTES, Box, boxes, grown, shape_of_box
from upwell._files.labels import grid_variables
from upwell._files.stored import Stored, Unattachable
from upwell._schema import Schema
from upwell.errors import Error


@dataclass(frozen=True)
class Part:
    """One file's share of a variable. It pickles, so any process can read it."""

    reader: Callable[[Box], Any]
    file: str
    path: str
    start: int = 0  # Along the axis of the series.
    stop: int = 0
    stacked: bool = False  # Whether the file lacks that axis, so that its cells hold for each step.
    recoded: bool = False  # Whether `reader` gives other cells than the file holds.
    default_fill: Any = None  # What the format takes for missing, though no attribute says so.
    stored: Stored | None = None  # Where the nodes can read the cells.
    obstacle: str = ""  # Why they cannot.
    signature: Hashable = None  # Parts that have the same one, other than None, have equal cells.
    held: bool = False  # Whether `reader` has the cells in memory.
    in_cluster: bool = False  # Whether it reads a stored array, whose cells must keep their values.

    def but(self, **changes: Any) -> "Part":
        """As `dataclasses.replace`, in a tenth of the time. A series has parts by the 100,000."""
        other = object.__new__(Part)
        vars(other).update(vars(self), **changes)
        return other

    def located(self, locate: Callable[..., Stored], *arguments: Any) -> "Part":
        try:
            return self.but(stored=locate(*arguments))
        except Unattachable as error:
            return self.but(obstacle=str(error))

    def read(self, box: Box) -> NDArray[Any]:
        try:
            cells = np.asarray(self.reader(box[self.stacked :]))
        except Exception as error:  # Each codec has errors of its own, and none names the file.
            if not self.recoded:
                kind = type(error) if isinstance(error, Error) else OSError
                raise kind(f"cannot read {self.path!r} of {self.file}: {error}") from error
            if isinstance(error, ValueError) and not isinstance(error, Error):
                raise ValueError(f"cannot join {self.path!r} of {self.file}: {error}") from error
            raise
        steps = shape_of_box(box[: self.stacked])
        return np.broadcast_to(cells, steps + cells.shape) if steps else cells


@dataclass(frozen=True)
class Cells:
    """A variable's parts, which lie end to end along `axis`. Without one, there is one part."""

    parts: Sequence[Part]
    axis: int | None = None

    def within(self, box: Box) -> "Cells":
        """Only the parts that `box` touches."""
        if self.axis is None:
            return self
        span = box[self.axis]
        first = bisect.bisect_right(self.parts, span.start, key=lambda part: part.stop)
        last = bisect.bisect_left(self.parts, span.stop, key=lambda part: part.start)
        return replace(self, parts=[p for p in self.parts[first:last] if p.stop > p.start])

    def read(self, box: Box) -> NDArray[Any]:
        if (axis := self.axis) is None:
            return self.parts[0].read(box)
        span, pieces = box[axis], []
        for part in self.within(box).parts:
            own = slice(max(span.start - part.start, 0), min(span.stop, part.stop) - part.start)
            pieces.append(part.read((*box[:axis], own, *box[axis + 1 :])))
        return pieces[0] if len(pieces) == 1 else np.concatenate(pieces, axis)

    @staticmethod
    def blocks(shape: tuple[int, ...]) -> Iterator[Box]:
        return boxes(shape, grown([1] * len(shape), shape, 8, BLOCK_BYTES))

    def digest(self, shape: tuple[int, ...]) -> str:
        """Equal for equal values of one type."""
        hashed = hashlib.sha256(str(shape).encode())
        for box in self.blocks(shape):
            cells = self.read(box)
            is_text = cells.dtype.kind in "OUT"
            native = cells.astype(cells.dtype.newbyteorder("=")) if not is_text else cells
            hashed.update(repr(cells.tolist()).encode() if is_text else native.tobytes())
        return hashed.hexdigest()


def read_each(pool: Executor, cells: Sequence[Cells], boxes: Sequence[Box]) -> list[NDArray[Any]]:
    """In the pool, unless they are in memory already."""
    is_held = all(part.held for own in cells for part in own.parts)
    return list((map if is_held else pool.map)(Cells.read, cells, boxes))


@dataclass
class Source:
    file: str  # For messages.
    schema: Schema = field(default_factory=lambda: Schema({}, {}))
    cells: dict[str, Cells] = field(default_factory=dict)
    is_store: bool = False  # Whether it is one Zarr store, which may grow.

    @functools.cached_property
    def grid(self) -> set[str]:
        """Its variables that say where cells lie. Ask only once the schema is whole."""
        return grid_variables(self.schema)
