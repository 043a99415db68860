"""Keeps an open view from giving a step that has since been withdrawn, or has got another time."""

from dataclasses import dataclass, field
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from upwell._array import Array
from upwell._session import Session
from upwell._steps import kept_runs, stale_steps, steps_in
from upwell.errors import Dropped


class Opened(NamedTuple):
    """A part's steps as they were when the view was opened."""

    leader: int
    restarts: int  # The leader's.
    label: int  # Zero if it has none.
    times: bytes


def kept_cells(session: Session, array: int) -> tuple[NDArray[Any], list[int]]:
    """Those of a label, with zeros in its dropped steps. Also gives those steps."""
    label = Array(session, session.open_array(array))
    cells = np.zeros((info := label._native.info()).spec.shape, label.dtype)
    for run in kept_runs(info):
        cells[run] = label[run]
    return cells, steps_in(info.dropped)


@dataclass
class Guard:
    """For one variable. Its lists have an entry for each part."""

    session: Session
    runs: list[Opened | None]
    arrays: list[int]
    # Of each array, or -1 if it is ordered by another dimension, and so hears of no restart.
    restarts: list[int]
    # For a part that has restarted: its restarts when it was last looked at, and the steps it kept.
    _seen: dict[int, tuple[int, set[int]]] = field(default_factory=dict)

    def holds(self, part: int, steps: range, restarts: int) -> bool:
        """Whether cells that were just read may be used. If not, they may have been read while
        they were withdrawn, and must be read again. `restarts` is at least the array's by then."""
        if restarts == (opened := self.restarts[part]) or not (run := self.runs[part]):
            return True
        if is_deaf := opened < 0:
            opened, restarts = run.restarts, self.session.open_array(run.leader).info().restarts
        seen, kept = self._seen.get(part, (opened, {*steps}))
        if restarts == seen and kept.issuperset(steps):
            return True
        own = self.session.open_array(self.arrays[part]).info()
        leader = self.session.open_array(run.leader).info()
        # A revert unpublishes steps without withdrawing them.
        kept = {*steps_in(leader.published)} - {*self._relabelled(run)}
        if own.late and not is_deaf:
            kept -= {*stale_steps(own), *steps_in(own.unwritten)}
        elif not is_deaf:
            kept &= {*steps_in(own.published)}
        self._seen[part] = (leader if is_deaf else own).restarts, kept
        if kept.issuperset(steps):
            return False
        raise Dropped(
            f"a step of {own.spec.name!r} was withdrawn after this view was opened; open it again"
        )

    def _relabelled(self, run: Opened) -> list[int]:
        if not run.label:
            return []
        now, dropped = kept_cells(self.session, run.label)
        before = np.frombuffer(run.times, f"V{now.itemsize}")[: len(now)]
        changed = np.flatnonzero(now[: len(before)].view(before.dtype) != before)
        return [*map(int, np.setdiff1d(changed, dropped))]
