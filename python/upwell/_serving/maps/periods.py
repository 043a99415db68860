"""Reads the dates of a query, which are those of ISO 8601."""

import re
from collections.abc import Callable
from datetime import timedelta
from typing import Any

# A plus that is not escaped in an address arrives as a space.
_DATE = re.compile(
    r"(?P<year>\d{4})(?:(?:-|(?=\d{4}))(?P<month>\d\d)(?:-?(?P<days>\d\d)"
    r"(?:[T ](?P<hours>\d\d)(?::?(?P<minutes>\d\d)(?::?(?P<seconds>\d\d)"
    r"(?:[.,](?P<fraction>\d{1,6})\d{0,3})?)?)?"
    r"(?:(?P<sign>[-+ ])(?P<zone_hours>[01]\d|2[0-3])(?::?(?P<zone_minutes>[0-5]\d))?\Z)?)?)?)?Z?",
    re.ASCII | re.IGNORECASE,
)
_UNITS = ("days", "hours", "minutes", "seconds")


def period(text: str, date: Callable[..., Any]) -> tuple[Any, Any]:
    """The first instant that `text` covers and the first after it, in UTC. `date` makes a date of
    the calendar from its numbers. Raises ValueError or OverflowError if there is no such date."""
    if not (found := _DATE.fullmatch(text)):
        raise ValueError(f"{text!r} is no date of ISO 8601")
    year, month, day = (int(found[key] or 1) for key in ("year", "month", "days"))
    clock, fraction = [int(found[unit] or 0) for unit in _UNITS[1:]], found["fraction"] or ""
    start = date(year, month, day, *clock, int(fraction.ljust(6, "0")))
    if fraction:
        stop = start + timedelta(microseconds=10 ** (6 - len(fraction)))
    elif given := [unit for unit in _UNITS if found[unit]]:
        stop = start + timedelta(**{given[-1]: 1})
    elif found["month"] and month < 12:
        stop = date(year, month + 1, 1)
    else:
        stop = date(year + 1, 1, 1)
    zone = timedelta(hours=int(found["zone_hours"] or 0), minutes=int(found["zone_minutes"] or 0))
    ahead = -zone if found["sign"] == "-" else zone
    return start - ahead, stop - ahead
