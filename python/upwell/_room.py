"""The room that names hold, and their quotas."""

from dataclasses import dataclass, field
from numbers import Integral

from upwell import _native
from upwell._session import Session


@dataclass(frozen=True)
class Usage:
    """The room of an array, or of a group with all below it. See docs/sharing.md."""

    name: str
    stored_bytes: int
    """The sum of the next four."""
    live_bytes: int
    history_bytes: int
    snapshot_bytes: int
    unarchived_bytes: int
    snapshots: dict[str, int]
    """`snapshot_bytes` by the user who took them."""
    charged_bytes: int
    """What a quota counts: all but the snapshots of users who may not write there."""
    quota_bytes: int | None
    parts: dict[str, "Usage"] = field(repr=False)
    """Those directly below it that hold room or have a quota, by their whole names."""


def _converted(room: _native.RoomUsage) -> Usage:
    return Usage(
        room.name, room.stored_bytes, room.live_bytes, room.history_bytes, room.snapshot_bytes,
        room.unarchived_bytes, room.snapshots, room.charged_bytes, room.quota_bytes,
        {part.name: _converted(part) for part in room.parts},
    )  # fmt: skip


def usage_of(session: Session, ref: str) -> Usage:
    if session.snapshot is not None:
        raise ValueError("usage is counted for the present; ask a handle that is no snapshot's")
    return _converted(_native.usage_of(session.client, ref))


def set_quota(session: Session, ref: str, size: int | str | None) -> None:
    if isinstance(size, bool) or not isinstance(size, Integral | str | None):
        raise TypeError(f"a quota is a size such as '20TB', bytes, or None, but got {size!r}")
    limit = None if size in (None, "none") else _native.parse_size(str(size))
    _native.set_quota(session.writer(), ref, limit)
