"""Answers from earlier listings, and proves afterwards that the log has not moved since.

A request for cells lists its array and the groups above it, before its read and again after it.
Versions only rise. So if the log has the same one as before any of those listings was made, new
ones would have said the same, of rights too.
"""

import contextlib
from collections.abc import Callable
from dataclasses import replace
from typing import TypeVar

from upwell._serving.callers import Recalled, recalled_by
from upwell._serving.views import MustList, Query
from upwell.errors import Error, TimedOut, Unavailable

T = TypeVar("T")


def _version(query: Query, array: str) -> tuple[int, int] | None:
    listing = query.session.list(array, levels=0)
    return next(((listing.life, info.writes.as_of) for info in listing.arrays if info.writes), None)


def with_one_listing(query: Query, answer: Callable[[Query], tuple[T, str | None]]) -> T:
    """`answer` also gives the name of the array that it has read, if it has changed nothing."""
    if query.address.snapshot is not None:
        return answer(query)[0]
    place = recalled_by(query.session)
    version, listings = place[0]
    if listings is not None:
        try:
            result, array = answer(replace(query, recalled=listings))
            known, version = version, _version(query, array) if array else None
            if version == known:
                return result
        except (Unavailable, TimedOut):
            raise
        except (Error, ValueError, IndexError, MustList):
            pass  # An old listing may be at fault.
    result, array = answer(query)
    now = None
    with contextlib.suppress(Error):
        now = _version(query, array) if array else None
    if now is None or now != place[0].version or place[0].listings is None:
        # While the log keeps moving, a try would only waste a read.
        place[0] = Recalled(now, {} if now and now == version else None)
    return result
