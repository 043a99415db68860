"""Upwell: a distributed store for huge multi-dimensional arrays. See docs/python.md."""

import importlib
from typing import TYPE_CHECKING, Any

from upwell._array import Array
from upwell._cluster import Cluster, connect, open_archive
from upwell._collective import Collective
from upwell._group import Group
from upwell._history import PastMoment, SnapshotOrigin
from upwell._layouts import Layout
from upwell._local import local_cluster
from upwell._room import Usage
from upwell._stats import ReaderStats
from upwell._transaction import Part, Transaction
from upwell._viewer import Moment
from upwell.errors import (
    AlreadyExists,
    DataLoss,
    Dropped,
    Error,
    InvalidArgument,
    LimitExceeded,
    NoSpace,
    NotFound,
    OutcomeUnknown,
    OutOfRange,
    PermissionDenied,
    QuotaExceeded,
    StorageError,
    TimedOut,
    Unavailable,
)

if TYPE_CHECKING:
    from upwell._files.attaching import attach_files as attach_files
    from upwell._files.attaching import refresh_files as refresh_files
    from upwell._files.exporting import export_files as export_files
    from upwell._files.importing import import_files as import_files
    from upwell._mirror.mirroring import mirror_files as mirror_files
    from upwell._xarray.writing import to_upwell as to_upwell

# These bring in large libraries, so they load on first use.
_LAZY = {
    "attach_files": "upwell._files.attaching",
    "export_files": "upwell._files.exporting",
    "import_files": "upwell._files.importing",
    "mirror_files": "upwell._mirror.mirroring",
    "refresh_files": "upwell._files.attaching",
    "to_upwell": "upwell._xarray.writing",
}


def __getattr__(name: str) -> Any:
    if name not in _LAZY:
        raise AttributeError(f"module 'upwell' has no attribute {name!r}")
    return getattr(importlib.import_module(_LAZY[name]), name)


__all__ = [
    "AlreadyExists",
    "Array",
    "Cluster",
    "Collective",
    "DataLoss",
    "Dropped",
    "Error",
    "Group",
    "InvalidArgument",
    "Layout",
    "LimitExceeded",
    "Moment",
    "NoSpace",
    "NotFound",
    "OutOfRange",
    "OutcomeUnknown",
    "Part",
    "PastMoment",
    "PermissionDenied",
    "QuotaExceeded",
    "ReaderStats",
    "SnapshotOrigin",
    "StorageError",
    "TimedOut",
    "Transaction",
    "Unavailable",
    "Usage",
    "connect",
    "local_cluster",
    "open_archive",
]
