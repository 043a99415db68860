"""Checks the declarations that callers give."""

import operator
from collections.abc import Iterable, Mapping
from datetime import timedelta
from typing import SupportsIndex

import numpy as np

from upwell import _native

MAX_INTERVAL = timedelta(days=36500)


def checked_dim(dim: str) -> str:
    if not isinstance(dim, str):
        raise TypeError(f"steps run along a dimension, which is named by a string, not {dim!r}")
    if not dim:
        raise ValueError("the name of a dimension cannot be empty")
    return dim


def checked_interval(every: str | timedelta | np.timedelta64) -> timedelta:
    """Zero for "none"."""
    if isinstance(every, str):
        return _native.parse_duration("0" if every == "none" else every)
    span = (
        every.astype("m8[us]", casting="same_kind").item()
        if isinstance(every, np.timedelta64)
        else every
    )
    if not isinstance(span, timedelta):
        raise TypeError(f"an interval is a time such as '6h', or 'none', but got {every!r}")
    if not timedelta() < span < MAX_INTERVAL:
        raise ValueError(f"an interval must be positive, and under 100 years, but got {every}")
    return span


def checked_patterns(patterns: Iterable[str]) -> list[str]:
    given = list(patterns) if isinstance(patterns, Iterable) else [patterns]
    for pattern in given:
        if not isinstance(pattern, str):
            raise TypeError(f"a pattern of members is a string, such as 'm*', not {pattern!r}")
    return given


def checked_count(count: int | None, what: str) -> int:
    """As the client takes it, with zero for None."""
    if count is None:
        return 0
    if not isinstance(count, SupportsIndex):
        raise TypeError(f"{what} must be a whole number, or None, but got {count!r}")
    if isinstance(count, bool) or not 0 < operator.index(count) < 2**63:
        raise ValueError(f"{what} must be a positive number, or None, but got {count}")
    return operator.index(count)


def cycle_rule(
    name_format: str | None,
    steps: int | None,
    members: str | Iterable[str] | None,
    count: int | None,
) -> _native.CycleRule:
    if not isinstance(name_format, str | None):
        raise TypeError(f"a format of cycles is a string, such as '%Y-%m-%d', not {name_format!r}")
    if name_format == "":
        raise ValueError("a format of cycles cannot be empty; None ends the cycles")
    patterns = [members] if isinstance(members, str) else () if members is None else members
    return _native.CycleRule(
        name_format or "",
        checked_count(steps, "steps="),
        checked_patterns(patterns),
        checked_count(count, "count="),
    )


def is_finished(attributes: Mapping[str, str]) -> bool:
    return _native.FINISHED_KEY in attributes
