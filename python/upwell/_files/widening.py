"""Keeps what a stored array's cells read as, when an append copies it to a wider type."""

from collections.abc import Callable, Iterator
from concurrent.futures import Executor
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from upwell._blocks import Box, in_order
from upwell._cells import limits, sameness
from upwell._cells.coding import Coding
from upwell._exact_times import first_notes, were_floats
from upwell._files.recoding import Share, coding
from upwell._files.source import Cells, Source
from upwell._fills import markers
from upwell._schema import Variable
from upwell._views.clocks import EXACT_NOTE, ROUGH_NOTE, Clock


def _has_outside(own: Coding, cells: Cells, box: Box) -> bool:
    return bool(own.outside(cells.read(box)).any())


def _first_changed(old: Coding, ours: Cells, new: Coding, theirs: Cells, box: Box) -> Any:
    before, after = ours.read(box).ravel(), theirs.read(box).ravel()
    if after.dtype.kind in "biufc":
        differs = sameness.changed(old, before, new, after)
    else:
        differs = (before != after) & ((before == before) | (after == after))
    return before[differs][:1]


@dataclass(frozen=True)
class Widening:
    """For the array `path` of `stored`, which is to become `planned`."""

    pool: Executor
    window: int
    stored: Source
    path: str
    planned: Share

    def _coding(self, source: Source) -> Coding:
        own = Share(source.schema.variables[self.path], source.cells[self.path]).coding
        own = replace(own, attrs=coding(source, self.path))
        return own.as_read(is_label=self.path in self.stored.grid)

    def _each_block(self, work: Callable[..., Any], shape: Any, *given: Any) -> Iterator[Any]:
        tasks = ((*given, box) for box in Cells.blocks(shape))
        return in_order(self.pool, work, tasks, self.window)

    def _times(self) -> tuple[NDArray[Any], NDArray[np.bool_]]:
        """Those of the copy, and which of them were floats."""
        old, whole = (
            self.stored.schema.variables[self.path],
            (slice(0, *self.planned.variable.shape),),
        )
        cells, clock = self.planned.cells.read(whole), Clock.of(old.attrs, old.dtype)
        if not (clock and old.shape and old.dtype.kind in "iuf"):
            return cells, np.full(cells.shape, old.dtype == np.float32)
        clock = clock.noted(old.notes.get(ROUGH_NOTE), old.notes.get(EXACT_NOTE))
        own = self.stored.cells[self.path].read(whole)
        return cells, were_floats(clock, own, markers(old.attrs, old.dtype))

    def variable(self, steps: NDArray[Any] | None) -> Variable:
        """As planned, with the notes and the valid range that keep the meaning of its cells."""
        own = self._with_range(steps)
        return replace(own, notes=first_notes(self.path, own, self._times))

    def _with_range(self, steps: NDArray[Any] | None) -> Variable:
        """It has one if that must go on masking stored cells. It takes in the new steps."""
        old, planned = self._coding(self.stored), self.planned.variable
        shape, cells = self.stored.schema.variables[self.path].shape, self.stored.cells[self.path]
        new = Coding(planned.dtype, planned.attrs)
        if not old.masking_limits or new.marker is None:  # Then all files have the stored range.
            return planned
        if not any(self._each_block(_has_outside, shape, old, cells)):
            return planned
        new = new.with_limits(limits.converted(old, new))
        wider = {} if steps is None else limits.widened(new, new.with_limits({}), steps)
        return replace(planned, attrs={**new.attrs, **wider})

    def difference(self, copied: Source) -> str | None:
        """Reads the copy back. Gives a refusal unless all its cells read as the old ones do."""
        own, new = copied.schema.variables[self.path], self._coding(copied)
        old, cells = self._coding(self.stored), self.stored.cells[self.path]
        if own.dtype.kind not in "biufc":  # Text is padded, or respelled, as it was planned.
            cells = self.planned.cells
        elif own.dims != self.stored.schema.variables[self.path].dims:
            cells = Cells([cells.parts[0].but(stacked=True)])
        blocks = self._each_block(
            _first_changed, own.shape, old, cells, new, copied.cells[self.path]
        )
        if (found := next((block for block in blocks if block.size), None)) is None:
            return None
        is_outside = old.masking_limits and old.outside(found)[0]
        fate = "become valid, though it lies outside its valid range" if is_outside else "change"
        return (
            f"{self.path!r} of {self.stored.file} must be copied to hold the new values, but its "
            f"cell {found[0]} would {fate}; import the old and new files together, with "
            "--replace"
        )
