"""Upwell's exceptions, chosen by the caller's next step."""


class Error(Exception):
    """The base of all. Unless it is `OutcomeUnknown`, nothing has changed."""


class InvalidArgument(Error, ValueError):
    """Fix the request."""


class OutOfRange(Error, IndexError):
    """An index lies outside the array."""


class NotFound(Error, KeyError):
    """There is no such array, group or snapshot."""

    __str__ = Exception.__str__  # KeyError would quote the message.


class AlreadyExists(Error, ValueError):
    """Pick another name, or ask to replace this one."""


class Unavailable(Error):
    """Nothing changed. Try again later."""


class OutcomeUnknown(Error):
    """The write may have committed. Read to find out."""


class DataLoss(Error):
    """Stored bytes are damaged, and no good copy was found."""


class Dropped(Error):
    """The steps were freed by `drop`. Not an IndexError, which would end a loop silently."""


class ShapeChanged(Error):
    """The shape is not the assumed one. The package retries these itself."""


class LimitExceeded(Error, ValueError):
    """The request is past a stated limit. Make it smaller."""


class QuotaExceeded(Error):
    """The write would take a name past its quota. Free some of its room, or ask for more."""


class PermissionDenied(Error, PermissionError):
    """The credentials do not allow it, or the handle is read-only."""


class TimedOut(Error, TimeoutError):
    """A wait ended without its event."""


class StorageError(Error):
    """A node's disk or the archive failed."""


class NoSpace(StorageError):
    """A node's disk or the archive is full."""


# By `Code`, of include/upwell/result.h.
_CLASSES: dict[int, type[Error]] = {
    1: InvalidArgument,
    2: OutOfRange,
    3: NotFound,
    4: AlreadyExists,
    5: Unavailable,
    6: OutcomeUnknown,
    7: DataLoss,
    8: Dropped,
    9: ShapeChanged,
    10: LimitExceeded,
    11: PermissionDenied,
    12: TimedOut,
    14: StorageError,
    15: NoSpace,
    21: QuotaExceeded,
}


def from_status(code: int, message: bytes) -> Error:
    """The exception for a failure of the C++ client."""
    return _CLASSES.get(code, Error)(message.decode(errors="replace"))
