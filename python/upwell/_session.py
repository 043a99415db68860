"""What every handle carries: a connection, perhaps a snapshot, and whether it may write."""

import contextlib
import functools
import os
import uuid
import weakref
from dataclasses import dataclass, field, fields, replace
from datetime import timedelta
from typing import Any, ClassVar, NamedTuple

from upwell import _native, _persisting
from upwell._viewer import Viewer, viewer_for
from upwell.errors import NotFound, PermissionDenied

# Unpickled handles share what they opened, so that a worker does not connect for every task.
MAX_SHARED_SESSIONS = 32


@dataclass(frozen=True)
class Endpoint:
    """How to reach a cluster. It names the directory of credentials, and holds no secret."""

    address: str
    timeout_s: float
    credentials: str
    priority: str
    read_ahead: str
    # Tells this connection from an earlier one, to a cluster that had the same address.
    token: str = field(default_factory=lambda: uuid.uuid4().hex)
    viewer: Viewer | None = None  # If the address is an archive's.

    def connect(self, secret: str | None = None) -> _native.Cluster:
        """`secret` is a token to show in place of the directory's."""
        _persisting.watch_for_dask()
        timeout = timedelta(seconds=self.timeout_s)
        nodes, credentials = self.address, self.credentials
        if self.viewer:
            nodes, credentials, secret = self.viewer.nodes, os.devnull, self.viewer.token
        return _native.Cluster.connect(
            nodes, timeout, credentials, self.priority, self.read_ahead, secret
        )


class _Identity(NamedTuple):
    name: str
    version: int
    lasting: bool
    id: int = 0  # Zero if it is not known.

    @classmethod
    def of(cls, snapshot: _native.Snapshot) -> "_Identity":
        info = snapshot.info
        return cls(info.name, info.version, info.lasting, info.id)

    def may_be(self, other: "_Identity") -> bool:
        return self[:3] == other[:3] and (self.id == other.id or 0 in (self.id, other.id))


# The unnamed snapshots that this process holds, for copies of their handles to share. No cache may
# keep one, since it lasts for as long as it is held.
_held = weakref.WeakValueDictionary[tuple[Endpoint, _Identity], _native.Snapshot]()


@dataclass(frozen=True)
class Session:
    endpoint: Endpoint
    client: _native.Cluster
    read_only: bool = False
    snapshot: _native.Snapshot | None = None
    temporary: bool = False  # Whether leaving a `with` block releases the snapshot.
    process: int = field(default_factory=os.getpid)  # A forked child's block releases nothing.
    is_public: ClassVar[bool] = False  # Whether it serves callers who have no token.

    def open_array(self, array: str | int | _native.ArrayInfo) -> _native.Array:
        """By its name or id, or from one of this session's listings, which asks no node."""
        return self.client.open_array(array, self.snapshot)

    def list(
        self, name: str, levels: int | None = None, *, missing_ok: bool = True
    ) -> _native.Listing:
        """The array or group of that name with all below it, or `levels` of it, or nothing."""
        try:
            return self.client.listing(name, self.snapshot, levels)
        except NotFound:
            if self.snapshot is not None:  # One that has ended must not pass for an empty one.
                self._again(_Identity.of(self.snapshot))
            if not missing_ok:
                raise
            return _native.Listing()

    def name_of(self, ref: str) -> str:
        """What a reference stands for now. A plain name stays as it is, whether or not in use."""
        is_plain = ref == _native.plain_name(ref)
        return ref if is_plain else self.list(ref, levels=0, missing_ok=False).name

    def writer(self) -> _native.Cluster:
        """The client, for a call that changes something."""
        if self.snapshot is not None:
            raise PermissionDenied("a snapshot cannot change; write through a live handle")
        if self.endpoint.viewer:
            raise PermissionDenied("an archive is open only for reading; write through a cluster")
        if self.read_only:
            raise PermissionDenied("this handle is read-only; open one without read_only=True")
        return self.client

    def frozen(self, array: int, group: str, name: str | None) -> "Session":
        """Takes a snapshot of an array, or else of a group."""
        if name is None and (self.snapshot is not None or self.endpoint.viewer):
            return replace(self, temporary=False)
        if name == "":
            raise ValueError("a snapshot's name cannot be empty; leave it out for a temporary one")
        client = self.client if name is None else self.writer()
        snapshot = client.take_snapshot(array, group, name or "")
        _held[self.endpoint, _Identity.of(snapshot)] = snapshot
        return replace(self, snapshot=snapshot, temporary=name is None, process=os.getpid())

    def at(self, snapshot: str) -> "Session":
        return replace(self, snapshot=self.client.open_snapshot(snapshot), temporary=False)

    def _again(self, wanted: _Identity) -> _native.Snapshot:
        """That very snapshot. Its name may have passed to another."""
        with contextlib.suppress(NotFound):
            snapshot = self.client.open_snapshot(wanted.name)
            if _Identity.of(snapshot).may_be(wanted):
                return snapshot
        if wanted.lasting:
            raise NotFound(f"the snapshot {wanted.name!r} of this handle was deleted")
        raise NotFound(
            "the snapshot of this handle was released: one without a name ends with the handle "
            "that took it, so keep that open, or give the snapshot a name"
        )

    def leave(self) -> None:
        if self.snapshot is not None and self.temporary and self.process == os.getpid():
            _held.pop((self.endpoint, _Identity.of(self.snapshot)), None)
            self.snapshot.release()

    @property
    def may_be_cached(self) -> bool:
        """A cache would keep a snapshot without a name from ending."""
        return self.snapshot is None or self.snapshot.info.lasting

    def __reduce__(self) -> tuple[Any, ...]:
        snapshot = None if self.snapshot is None else _Identity.of(self.snapshot)
        return _unpickle, (replace(self.endpoint, viewer=None), self.read_only, snapshot)


@functools.lru_cache(MAX_SHARED_SESSIONS)
def _resume(endpoint: Endpoint, read_only: bool, snapshot: _Identity | None) -> Session:
    if snapshot is None:
        return Session(endpoint, endpoint.connect(), read_only)
    live = _resume(endpoint, read_only, None)
    return replace(live, snapshot=live._again(snapshot))


def _share(endpoint: Endpoint, read_only: bool, wanted: _Identity) -> Session:
    live = _resume(endpoint, read_only, None)
    if (snapshot := _held.get((endpoint, wanted))) is None:
        snapshot = _held[endpoint, wanted] = live._again(wanted)
    return replace(live, snapshot=snapshot)


def _reach(endpoint: Endpoint, read_only: bool, snapshot: _Identity | None) -> Session:
    endpoint = replace(endpoint, viewer=viewer_for(endpoint.address))
    if snapshot is None or snapshot.lasting:
        return _resume(endpoint, read_only, snapshot)
    return _share(endpoint, read_only, snapshot)


class Unreached(Session):
    """A copy that could not be connected when it was unpickled. Each use tries again, and either
    raises or makes an ordinary session of it."""

    _pickled: tuple[Any, ...]
    _FIELDS = frozenset(one.name for one in fields(Session))

    def __init__(self, *pickled: Any) -> None:
        object.__setattr__(self, "_pickled", pickled)

    def __getattribute__(self, key: str) -> Any:
        if key in Unreached._FIELDS:
            vars(self).update(vars(_reach(*self._pickled)))
            object.__setattr__(self, "__class__", Session)
        return object.__getattribute__(self, key)

    @property
    def may_be_cached(self) -> bool:
        return False

    def __reduce__(self) -> tuple[Any, ...]:
        return _unpickle, self._pickled

    def __repr__(self) -> str:
        return "<a session that is not connected>"


def _unpickle(*pickled: Any) -> Session:
    """A dask worker that fails to unpickle a task drops its scheduler, and the job hangs."""
    _persisting.watch_for_dask()
    try:
        return _reach(*pickled)
    except Exception:
        return Unreached(*pickled)
