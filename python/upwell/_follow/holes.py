"""Tells land from cells that a model has yet to write, though both read as fill.

That a file has been synced or closed proves nothing: a model may do either amid a record, and one
that is killed closes its files too. So a variable's holes are judged by those of its neighbours.
"""

from collections.abc import Callable
from enum import Enum
from typing import NamedTuple

import numpy as np

from upwell._files.records import Flags

# A mask that moves does not end this much of its cells earlier for just one step.
SHORT_SHARE = 0.1


class Verdict(Enum):
    WHOLE = ""
    UNKNOWN = "has missing cells that the model may yet write"
    BLANK = "has no value yet; if it never will, leave it out with --skip"
    HALF = "lacks cells that the steps around it have, so it was left half written"


class Writer(NamedTuple):
    """What is known of the program that writes a record's file."""

    goes_on: bool  # Record by record: the file was seen to gain some, or the next is in another.
    has_left: bool  # A later file has records.
    is_there: Callable[[], bool]  # It has the file open. False proves nothing.


def _tail(flags: Flags) -> float:
    """The share of the cells that come after the last value."""
    return int(flags.ravel()[::-1].argmax()) / flags.size if flags.any() else 1.0


def _ends_early(own: Flags, other: Flags) -> bool:
    return _tail(own) > _tail(other) + SHORT_SHARE


def _has_more(own: Flags, other: Flags) -> bool:
    return bool((own & ~other).any())


def _is_half(own: Flags, one: Flags, other: Flags) -> bool:
    if np.array_equal(one, other):
        return _has_more(one, own) and not _has_more(own, one)
    is_steady = abs(_tail(one) - _tail(other)) < SHORT_SHARE**2
    return is_steady and _ends_early(own, one)


def _lacks_band(own: Flags, other: Flags) -> bool:
    """Whether it has no value in many of the levels, rows or columns in which `other` has some."""
    for axis in range(own.ndim):
        across = tuple(at for at in range(own.ndim) if at != axis)
        if np.mean(other.any(across) & ~own.any(across)) > SHORT_SHARE:
            return True
    return False


def judge(
    own: Flags, before: Flags | None, later: Callable[[int], Flags | None], writer: Writer
) -> Verdict:
    """Each says which cells have values. `later(0)` is the next record, if that has been begun."""
    if own.all():
        return Verdict.WHOLE
    before = before if before is not None and before.any() else None
    if before is not None and np.array_equal(own, before):
        return Verdict.WHOLE
    is_blank, after = not own.any(), later(0)
    if after is None or not (after.any() or writer.goes_on):
        return Verdict.BLANK if is_blank else Verdict.UNKNOWN
    # A tool such as dask writes a band of all records at once, and then the next.
    is_band = not is_blank and _lacks_band(own, np.ones_like(own) if before is None else before)
    if is_band and not writer.goes_on and writer.is_there():
        return Verdict.UNKNOWN
    if before is None and (is_blank or np.array_equal(own, after)):
        return Verdict.WHOLE
    known = after if before is None else before
    moves = _has_more(own, known) and (before is not None or _has_more(after, own))
    if moves and after.any() and not _ends_early(own, known):
        return Verdict.WHOLE
    # It has lost cells, or the next record is unfinished. A record counts once another follows it.
    beyond = later(1)
    other = beyond if before is None else before
    if other is not None and _is_half(own, after, other):
        return Verdict.HALF
    if before is not None:
        has_stopped = not is_blank and (is_band or before.all()) and np.array_equal(own, after)
        if has_stopped or not (writer.goes_on or writer.has_left):
            return Verdict.UNKNOWN
    needs_third = before is None and _has_more(after, own)
    is_last = beyond is None or (needs_third and later(2) is None)
    return Verdict.UNKNOWN if is_last else Verdict.WHOLE
