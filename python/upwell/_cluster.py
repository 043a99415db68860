"""A connection to a cluster."""

import os
from collections.abc import Iterable
from contextlib import AbstractContextManager
from datetime import datetime
from typing import Any, Literal

from upwell import _native
from upwell._array import Array
from upwell._catalog import join
from upwell._collective import Collective
from upwell._group import Group, Namespace
from upwell._history import SnapshotOrigin, origin_of
from upwell._session import Endpoint, Session
from upwell._steps import wait_limit
from upwell._transaction import Part, holding_parts
from upwell._viewer import Moment, open_viewer, viewer_for
from upwell.errors import NotFound

URL_SCHEME = "upwell://"


class Cluster(Namespace):
    """All arrays and groups of one cluster. Thread-safe, works after a fork, and pickles."""

    def __init__(self, session: Session) -> None:
        super().__init__(session, "")

    @property
    def address(self) -> str:
        return self._session.endpoint.address

    @property
    def moment(self) -> Moment | None:
        """What it shows, if it comes from `open_archive`."""
        viewer = self._session.endpoint.viewer
        return viewer.moment if viewer else None

    def url(self, name: str | Array | Group) -> str:
        """What `xarray.open_dataset` and `to_upwell` take. The URL of a name means whatever has
        that name when it is used. The URL of a handle means what the handle means, for life."""
        if isinstance(name, Array | Group):
            if name._session.snapshot is not None:
                raise ValueError("a URL cannot stand for a snapshot's handle; use the handle")
            return f"{URL_SCHEME}{name._session.endpoint.address}/{name._ref}"
        return f"{URL_SCHEME}{self.address}/{name}"

    def wait(self, name: str, timeout: float | None = None) -> Any:
        """Blocks until an array or a group has the name, and opens it. Raises `TimedOut` after
        `timeout` seconds."""
        self._session.client.wait(join("", name), wait_limit(timeout))
        return self.open(name)

    @staticmethod
    def new_key() -> str:
        """Issues a key for one run of `collective`. Hand it to all of that run's ranks."""
        return _native.RankPart.new_key()

    def collective(
        self, comm: Any = None, *, key: str | None = None, rank: int = 0, ranks: int = 1
    ) -> Collective:
        """Writes that go on behind the caller, and commit for all ranks at once or not at all.

        All ranks of mpi4py's `comm` call this together. Without MPI, each gives its `rank`, the
        count of `ranks`, and the run's one `key` from `new_key`. With neither, it writes alone.
        A key of your own choice joins only the ranks of one process.
        """
        if comm is not None:
            key, rank, ranks = comm.bcast(self.new_key()), comm.Get_rank(), comm.Get_size()
        if not 0 <= rank < ranks or (key is None and ranks > 1):
            raise ValueError(f"rank {rank} of {ranks} needs to be one of them, and needs their key")
        key = key or self.new_key()
        return Collective(self._session, key, rank, ranks, broadcast=comm is not None)

    def prepare(self) -> Part:
        """Like `transaction`, but its `with` block only stages the cells, and leaves a ticket."""
        return Part(self._session)

    def commit(self, tickets: Iterable[bytes]) -> None:
        """Shows prepared parts all at once, or none of them. Where they overlap, the later wins.

        Raises `TimedOut` if a ticket is stale, and `AlreadyExists` if it was committed before. To
        publish or resize in the same commit, use `Transaction.add_tickets`.
        """
        with self.transaction() as transaction:
            transaction.add_tickets(tickets)

    def hold_parts(self) -> AbstractContextManager[None]:
        """Keeps the tickets that any process makes during the `with` block from going stale."""
        return holding_parts(self._session)

    def snapshots(self) -> list[str]:
        """The names of the lasting snapshots."""
        return [info.name for info in self._session.client.list_snapshots() if info.lasting]

    def snapshot_origin(self, name: str) -> SnapshotOrigin:
        """Who took the snapshot of that name, and when."""
        for info in self._session.client.list_snapshots():
            if info.name == name:
                return origin_of(info)
        raise NotFound(f"there is no snapshot named {name!r}")

    def delete_snapshot(self, name: str) -> None:
        self._session.writer().open_snapshot(name).release()

    def flush(self) -> None:
        """Returns when every acknowledged write is in the archive."""
        self._session.writer().flush()

    def evict(self, tier: Literal["memory", "disk"]) -> None:
        """Drops cached copies, never a needed one. "disk" implies "memory"."""
        if tier not in ("memory", "disk"):
            raise ValueError(f"the tier must be 'memory' or 'disk', not {tier!r}")
        self._session.writer().evict(tier == "disk")

    def __repr__(self) -> str:
        return f"<upwell.Cluster {self.address!r}>"


def connect(
    address: str | Iterable[str] | None = None,
    *,
    timeout: float = 30,
    credentials: str | os.PathLike[str] | None = None,
    read_only: bool = False,
    priority: Literal["low", "normal", "high"] = "normal",
    read_ahead: int | str = "1GiB",
) -> Cluster:
    """Connects to "host:port[,host:port...]", by default that of UPWELL_CLUSTER.

    An operation fails after `timeout` seconds without progress. `credentials` is a directory, for
    when they are not in the usual places. `priority` says whose requests go first where they wait,
    up to what the credentials were granted. `read_ahead` is the most that this process holds of
    cells that it fetched before they were asked for. 0 turns that off.
    """
    address = address or os.environ.get("UPWELL_CLUSTER")
    if not address:
        raise ValueError("no cluster to connect to: give its HOST:PORT, or set UPWELL_CLUSTER")
    address = address if isinstance(address, str) else ",".join(address)
    if not 0 < timeout < 1e9:
        raise ValueError(f"the timeout must be a positive number of seconds, not {timeout}")
    directory = os.path.abspath(os.path.expanduser(credentials)) if credentials else ""
    address = address.removeprefix(URL_SCHEME).rstrip("/")
    viewer = viewer_for(address)
    endpoint = Endpoint(address, timeout, directory, priority, str(read_ahead), viewer=viewer)
    return Cluster(Session(endpoint, endpoint.connect(), read_only or viewer is not None))


def open_archive(
    location: str | os.PathLike[str], *, at: int | str | datetime | None = None, timeout: float = 30
) -> Cluster:
    """Opens a backup or a stopped cluster's archive, in a directory or at s3://BUCKET/PREFIX.

    It needs no cluster and writes nothing. `at` chooses one of a backup's moments, by its version
    or by a time in UTC, and `moment` says which is shown. It lacks changes that were never flushed.
    Raises `PermissionDenied` if a cluster is running there.
    """
    viewer = open_viewer(location, at)
    return connect(viewer.address, timeout=timeout)


def locate(
    target: str | Array | Group, credentials: str | os.PathLike[str] | None = None
) -> tuple[Session, str]:
    """The session and reference of a handle, or the NAME of upwell://ADDRESS/NAME as written."""
    if isinstance(target, Array | Group):
        if credentials is not None:
            raise ValueError("a handle has its credentials already; give them only with a URL")
        return target._session, target._ref
    address, _, name = str(target).removeprefix(URL_SCHEME).partition("/")
    if not str(target).startswith(URL_SCHEME) or not name.strip("/"):
        raise ValueError(f"expected a URL such as upwell://HOST:PORT/NAME, but got {target!r}")
    return connect(address, credentials=credentials)._session, name.strip("/")
