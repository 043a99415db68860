"""Moments of a name's history, and the times and durations that callers give for them."""

from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta

import numpy as np

from upwell import _native
from upwell._session import Session

_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
_MICROSECOND = timedelta(microseconds=1)
_LAST_MICROSECOND = 2**63 // 1000  # The client counts nanoseconds.


@dataclass(frozen=True)
class PastMoment:
    """The state just before a change, or a burst of them, that overwrote or removed something."""

    time: datetime
    user: str
    what: str
    version: int
    _name: str = field(repr=False)
    _id: int = field(repr=False)


@dataclass(frozen=True)
class SnapshotOrigin:
    """Who took a snapshot, and when. One from before release 0.5.0 has no time."""

    user: str
    time: datetime | None


When = PastMoment | datetime | np.datetime64 | str | float


def _time_of(microseconds: int) -> datetime:
    return _EPOCH + microseconds * _MICROSECOND


def history_of(session: Session, path: str) -> list[PastMoment]:
    return [
        PastMoment(_time_of(m.time_us), m.user, m.what, s.version, s.name, s.id)
        for m in session.client.history(path)
        for s in [m.snapshot]
    ]


def origin_of(info: _native.SnapshotInfo) -> SnapshotOrigin:
    return SnapshotOrigin(info.user, None if info.time_us is None else _time_of(info.time_us))


def _as_datetime(at: object) -> datetime:
    match at:
        case datetime():
            return at
        case np.datetime64():
            return datetime.fromisoformat(str(at.astype("datetime64[us]")))
        case str():
            return datetime.fromisoformat(at)
        case float():
            return datetime.fromtimestamp(at, UTC)
    raise TypeError(f"at= takes one of the moments from history(), or a time, but got {at!r}")


def find_moment(session: Session, path: str, at: When) -> _native.MomentInfo | None:
    """None if nothing there has been overwritten or removed since that time."""
    if isinstance(at, PastMoment):
        return _native.MomentInfo(at._name, at.version, at._id)
    time = _as_datetime(at)
    since = (time if time.tzinfo else time.replace(tzinfo=UTC)) - _EPOCH
    return session.client.find_moment(path, min(max(since // _MICROSECOND, 0), _LAST_MICROSECOND))


def keep_history(session: Session, ref: str, time: str | timedelta | None) -> None:
    if isinstance(time, str):
        time = _native.parse_duration(time)
    elif not isinstance(time, timedelta | None):
        raise TypeError(f"history is kept for a time such as '7d', or None, but got {time!r}")
    session.writer().keep_history(
        ref, min((time or timedelta()) // _MICROSECOND, _LAST_MICROSECOND)
    )
