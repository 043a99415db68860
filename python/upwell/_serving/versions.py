"""Keeps an address to one version of each cell, and finds the address that is good now.

A client makes one read in many requests, and none says which read it belongs to. So an address
gives only cells whose change would end it. The log notes such changes; see log/write_marks.h.
"""

import contextlib
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace

from upwell import _native
from upwell._catalog import Contents, join
from upwell._files.gathering import with_coordinates
from upwell._serving.addresses import Address, Outdated
from upwell._serving.views import PLAIN_TEXT, Query, Reply, Steps, count_in, fetch_dated
from upwell.errors import InvalidArgument, NotFound, OutOfRange, Unavailable


@dataclass(frozen=True)
class Shown:
    """An array as an address of the present shows it."""

    address: Address
    info: _native.ArrayInfo
    steps: Steps  # Its own group's.
    in_tree: Steps | None = None  # Those that it has in a tree above, which may be more.

    @property
    def writes(self) -> _native.WriteInfo:
        if (writes := self.info.writes) is None:
            raise Unavailable("this server needs 0.5.0 on every node; until then, use 0.4.0's")
        return writes

    @property
    def by_publication(self) -> bool:
        """Whether only steps that it has published itself are shown."""
        info = self.info
        return self.address.published and not info.late and self.steps.axis(info) == info.order_dim

    @property
    def changed_at(self) -> int:
        """When a cell last changed that the address may have given."""
        if self.by_publication:
            return self.writes.published_changed_at
        return self.writes.changed_at if self.address.exact else self.writes.complete_changed_at

    def known(self, steps: range) -> range:
        """Of a chunk's steps, those within a shape that the address has shown."""
        if not self.address.published or self.writes.withdrawn_at > self.address.at:
            return steps
        shape = (self.in_tree or self.steps).shape(self.info)
        length = shape[self.info.order_dim] if shape else 1
        return range(steps.start, min(steps.stop, length + self.steps.first))

    def vouches_for(self, steps: range) -> bool:
        """Whether a write to any of them would raise `changed_at`."""
        if self.address.exact and not self.by_publication:
            return True
        runs = self.info.published + ([] if self.by_publication else self.writes.complete)
        count = end = 0
        for run in sorted(runs, key=lambda run: run.start):
            count += count_in(steps, range(max(run.start, end), end := max(run.stop, end)))
        return count == len(steps)

    def is_vouched_for(self) -> bool:
        """Whether that holds for all that a client may ask for."""
        shape, dropped = self.info.spec.shape, self.info.dropped
        if self.by_publication or 0 in shape:
            return True
        stop = self.known(range(shape[self.info.order_dim])).stop
        edges = [0, *(min(edge, stop) for run in dropped for edge in (run.start, run.stop)), stop]
        return all(map(self.vouches_for, map(range, edges[::2], edges[1::2])))


def _arrays(query: Query, address: Address, found: Contents) -> Iterator[Shown]:
    if address.protocol == "dap":
        found = with_coordinates(query.session, replace(found, groups={}))[0]
    in_tree = Steps.in_tree(found, address)
    for path, group in found.walk():
        steps = Steps.of(group, address)
        yield from (Shown(address, info, steps, in_tree[path]) for info in group.arrays.values())


def address_now(query: Query, kind: Address, found: Contents, *, exact: bool = False) -> Address:
    """That kind of address for all of `found` as it is now. It is the plain one, if that holds."""
    first = None if kind.first is None else Steps.of(found, kind).first_kept
    now = replace(kind.of_dataset(found.name), at=found.reused_at, first=first, exact=False)
    if now.snapshot is not None:
        return now
    arrays = [*_arrays(query, now, found)]
    ends = [one.changed_at for one in arrays]
    if now.published:  # The next write would end an address from before a withdrawal.
        ends += [one.writes.withdrawn_at for one in arrays]
    now = replace(now, at=max(now.at, *ends, 0))
    if not exact and all(replace(one, address=now).is_vouched_for() for one in arrays):
        return now
    now = replace(now, exact=True)
    return replace(now, at=max(now.at, *(replace(one, address=now).changed_at for one in arrays)))


def _ended(query: Query, found: Contents, why: str) -> Outdated:
    return Outdated(why, address_now(query, query.address, found))


def check_meaning(query: Query, found: Contents) -> None:
    """Raises unless `found` is the dataset that the address has always shown."""
    if found.reused_at > query.address.at:
        raise _ended(
            query,
            found,
            f"{found.name!r} has been replaced, or its dates or units have changed, and an "
            "address never shows another dataset",
        )


def check_unchanged(query: Query, found: Contents, info: _native.ArrayInfo, steps: Steps) -> None:
    """Call after a read, with a listing from after it. `info` is one of `found`'s arrays."""
    if query.address.snapshot is not None:
        return
    shown = Shown(query.address, info, steps)
    if query.address.at > shown.writes.as_of:  # It would outlast the writes until then.
        raise InvalidArgument(
            f"the cluster has no version {query.address.at} yet; ask /current for the address"
        )
    if shown.changed_at > query.address.at:
        raise _ended(
            query,
            found,
            f"cells of {info.spec.name!r} have changed, and an address never shows two versions",
        )


def check_complete(query: Query, found: Contents, shown: Shown, taken: Sequence[range]) -> None:
    """Call before a read of `taken`, which are stored indices, with a listing from before it."""
    if query.address.snapshot is not None or not all(taken):
        return
    name = shown.info.spec.name
    if not shown.vouches_for(taken[shown.info.order_dim] if taken else range(1)):
        if shown.by_publication:
            raise OutOfRange(f"{name!r} has not published some of those steps")
        raise Outdated(
            f"some of those steps of {name!r} are not wholly written, so they may yet change",
            address_now(query, query.address, found, exact=True),
        )


def current(query: Query) -> Reply:
    found = fetch_dated(query.session, query.address.dataset)
    return Reply(PLAIN_TEXT, [f"{address_now(query, query.address, found)}\n".encode()])


def index(query: Query) -> Reply:
    """A line for each array and group directly in a group, with its addresses."""
    group, lines = Contents.fetch(query.session, query.address.dataset, levels=1), []
    zarr, dap, gdal = (replace(query.address, protocol=kind) for kind in ("zarr", "dap", "gdal"))
    for name in sorted([*group.groups, *group.arrays]):
        if (path := group.name if group.lone else join(group.name, name)).startswith("."):
            continue
        with contextlib.suppress(NotFound):  # It has gone meanwhile.
            found = fetch_dated(query.session, path)
            window = replace(dap, published=True, first=0)
            kinds = [address_now(query, kind, found) for kind in (zarr, dap, window, gdal)]
            kinds += [replace(query.address, path=path, at=0, exact=False)] * (not found.lone)
            lines.append("  ".join(map(str, kinds)) + "\n")
    return Reply(PLAIN_TEXT, ["".join(lines).encode()])
