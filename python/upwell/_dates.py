"""Lets dates stand for steps."""

from datetime import date
from typing import Any

import numpy as np

from upwell._session import Session

# Indices, a date, or a slice of dates: text, or objects of datetime, NumPy, pandas or cftime.
DatesOrSteps = Any


def _is_date(value: Any) -> bool:
    return isinstance(value, str | date | np.datetime64) or hasattr(value, "isoformat")


def _text(bound: Any) -> str:
    if isinstance(bound, str) and not bound:
        raise ValueError("a date cannot be empty; None leaves an end open")
    if isinstance(bound, np.datetime64):  # An instant, whatever its unit.
        return str(bound if np.datetime_data(bound.dtype)[0] == "ns" else bound.astype("M8[us]"))
    return "" if bound is None else bound if isinstance(bound, str) else bound.isoformat()


def as_dates(given: DatesOrSteps) -> tuple[str, str] | None:
    """The first date and the last, where "" is an open end. None for indices."""
    span = given if isinstance(given, slice) else slice(given, given)
    bounds = [bound for bound in (span.start, span.stop) if bound is not None]
    if not any(map(_is_date, bounds)):
        return None
    if not all(map(_is_date, bounds)) or span.step is not None:
        raise TypeError(f"a slice of dates takes no indices and no step, but got {given}")
    return _text(span.start), _text(span.stop)


def as_steps(session: Session, name: str, dim: str, given: DatesOrSteps) -> Any:
    """Indices stay as they are. Dates include both ends, and "2027-01" is that whole month."""
    if (dates := as_dates(given)) is None:
        return given
    found = session.client.find_dates(name, dim, *dates, session.snapshot)
    if not isinstance(given, slice) and found.start == found.stop:
        raise ValueError(f"{name!r} has no step at {given}")
    return slice(found.start, found.stop)
