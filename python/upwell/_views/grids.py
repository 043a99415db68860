"""Compares the coordinates of a view's parts, which it shows only once."""

import math
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from numpy.typing import NDArray

from upwell._spec import equal_cells
from upwell._views.codings import Coding, Form
from upwell._views.joined import Joined
from upwell._views.parts import LEAVE_OUT, Field
from upwell._views.source import Source
from upwell.errors import InvalidArgument

# A coordinate is compared when the view is opened if it is this small, or if all its copies
# together are. Of any other, only the first cells are, and the rest where they are first used.
SMALL_BYTES = 64 << 10
MAX_COMPARED_BYTES = 64 << 20
CORNER_CELLS = 256
MAX_REMEMBERED_SELECTIONS = 4096


def _agree(one: NDArray[Any], other: NDArray[Any], is_narrow: bool) -> bool:
    """`is_narrow` says that some parts have it in single precision, and others in double."""
    if is_narrow and one.dtype.kind == "f":
        one, other = one.astype(np.float32), other.astype(np.float32)
    return bool(equal_cells(one, other).all())


def _is_narrow(codings: list[Coding]) -> bool:
    return any(coding.dtype == "float32" for coding in codings)


def _refusal(one: str, other: str) -> InvalidArgument:
    return InvalidArgument(f"{one!r} differs from {other!r}, so they share no grid; {LEAVE_OUT}")


def is_small(copies: list[Field]) -> bool:
    size_bytes = math.prod(copies[0].shape) * np.dtype(copies[0].dtype).itemsize
    return size_bytes <= SMALL_BYTES or size_bytes * len(copies) <= MAX_COMPARED_BYTES


def distinct_values(
    source: Source, form: Form, copies: list[Field], shape: list[int] | None = None
) -> list[tuple[Field, NDArray[Any]]]:
    """The last copy with its cells, and after it one that differs, if any does."""
    codings, cells = [*map(Coding.of, copies)], source.read_corners(copies, shape)
    kinds = {(id(codings[at]), own.tobytes()): at for at, own in enumerate(cells)}
    last = form.convert(codings[-1], cells[-1].copy())
    for at in kinds.values():
        own = form.convert(codings[at], cells[at].copy())
        if not _agree(own, last, _is_narrow([codings[at], codings[-1]])):
            return [(copies[-1], last), (copies[at], own)]
    return [(copies[-1], last)]


def agreed_values(source: Source, form: Form, copies: list[Field]) -> NDArray[Any] | None:
    """Refuses copies that are seen to differ. None if they are too large to compare whole."""
    *leading, length = copies[0].shape
    corner = [*(min(n, 1) for n in leading), min(length, CORNER_CELLS)]
    shape = None if is_small(copies) else corner
    (last, cells), *others = distinct_values(source, form, copies, shape)
    if others:
        raise _refusal(others[0][0].name, last.name)
    return cells if shape is None else None


@dataclass
class LateComparison:
    """A `Check` of a large coordinate, which reads it only where a variable's cells are read."""

    shown: Joined
    copies: Joined  # Those of all parts, along its first dimension.
    _done: dict[Any, set[int]] = field(default_factory=dict)  # Arrays, by selection.

    def __call__(self, parts: list[int], taken: dict[str, Any], points: list[str]) -> None:
        shown, copies = self.shown, self.copies
        sizes = zip(shown.dims, shown.shape, strict=True)
        own = tuple(taken.get(dim, range(length)) for dim, length in sizes)
        axes = tuple(axis for axis, dim in enumerate(shown.dims) if dim in points)
        if len(self._done) > MAX_REMEMBERED_SELECTIONS:
            self._done.clear()
        done = self._done.setdefault((own, axes), {0, *shown.arrays})
        new = [*{copies.arrays[p]: p for p in parts if copies.arrays[p] not in done}.values()]
        if not new or not (wanted := shown.read(own, axes)).size:
            return
        batch = max(1, MAX_COMPARED_BYTES // wanted.nbytes)
        for some in (tuple(new[at : at + batch]) for at in range(0, len(new), batch)):
            cells = copies.read((some, *own), tuple(axis + 1 for axis in axes))
            for part, theirs in zip(some, cells, strict=True):
                if not _agree(theirs, wanted, _is_narrow([copies.codings[part], *shown.codings])):
                    name = shown.form.name
                    raise _refusal(f"{copies.groups[part]}/{name}", f"{shown.groups[0]}/{name}")
                done.add(copies.arrays[part])

    def __reduce__(self) -> tuple[Any, ...]:
        return LateComparison, (self.shown, self.copies)
