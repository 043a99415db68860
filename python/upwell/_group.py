"""Groups: named collections of arrays that share dimensions."""

import builtins
import uuid
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import replace
from typing import Any, Self

from numpy.typing import DTypeLike

from upwell import _attributes, _native
from upwell._array import Array
from upwell._attributes import Attributes
from upwell._catalog import Contents, exists, join
from upwell._commit import Draft, commit
from upwell._dates import DatesOrSteps, as_dates
from upwell._growing import append_to_all
from upwell._session import Session
from upwell._spec import Chunks, make_spec
from upwell._steps import checked_step, checked_window, steps_to_drop, wait_limit
from upwell._transaction import Transaction
from upwell.errors import NotFound, TimedOut


class Namespace:
    """What a cluster and a group have in common. Names may reach into groups, as "run/sst"."""

    def __init__(self, session: Session, ref: str) -> None:
        """`ref` is as `Contents.ref`, or empty for the cluster."""
        self._session, self._ref = session, ref

    def _contents(self, levels: int | None = None) -> Contents:
        return Contents.fetch(self._session, self._ref, levels)

    def create_array(
        self,
        name: str,
        shape: int | Iterable[int],
        dtype: DTypeLike,
        *,
        chunks: Chunks | None = None,
        dims: str | Iterable[str] | None = None,
        order: str | None = None,
        partition: str | Iterable[str] | None = None,
        fill_value: Any = None,
        codec: str | None = None,
        keep_bits: int | None = None,
        attrs: Mapping[str, Any] | None = None,
    ) -> Array:
        """Makes an array whose cells all read as `fill_value`.

        `order` is the dimension that readers mostly sweep, and `partition` those that choose a
        chunk's owner. `codec` is "zstd", "lz4" or "none". `keep_bits` rounds floats as they are
        written, like netCDF's BitRound. A shape of () makes a scalar.
        """
        spec = make_spec(
            join(self._ref, name), shape, dtype, chunks=chunks, dims=dims, order=order,
            partition=partition, fill_value=fill_value, codec=codec, attrs=attrs,
            keep_bits=keep_bits,
        )  # fmt: skip
        return Array(self._session, self._session.writer().create_array(spec))

    def create_group(self, name: str, attrs: Mapping[str, Any] | None = None) -> "Group":
        path, stored = join(self._ref, name), _attributes.encode(attrs or {})
        return Group(self._session, self._session.writer().create_group(path, stored))

    def open(self, name: str, *, read_only: bool = False, snapshot: str | None = None) -> Any:
        """The `Array` or `Group` of that name, as it is now or in a named snapshot."""
        path = join(self._ref, name)
        session = self._session if snapshot is None else self._session.at(snapshot)
        session = replace(session, read_only=session.read_only or read_only, temporary=False)
        try:
            return Array(session, session.open_array(path))
        except NotFound:
            pass
        return Group(session, Contents.fetch(session, path, levels=0).ref)

    def list(self, *, hidden: bool = False) -> builtins.list[str]:
        """The names of all arrays below. Names that start with "." are hidden."""
        listing = self._session.list(self._ref, missing_ok=False)
        start = len(listing.name) + 1 if listing.name else 0
        names = [info.spec.name[start:] for info in listing.arrays]
        return [name for name in names if hidden or not name.startswith(".")]

    def delete(self, name: str) -> None:
        """Removes an array, or a group with all below it. Snapshots keep what they hold."""
        path = join(self._ref, name)
        commit(self._session, lambda draft: draft.edits.remove(path))

    def rename(self, old: str, new: str) -> None:
        paths = join(self._ref, old), join(self._ref, new)
        commit(self._session, lambda draft: draft.edits.rename(*paths))

    def transaction(self) -> Transaction:
        return Transaction(self._session)

    def __getitem__(self, name: str) -> Any:
        return self.open(name)

    def __delitem__(self, name: str) -> None:
        self.delete(name)

    def __contains__(self, name: str) -> bool:
        return exists(self._session, join(self._ref, name))

    def __iter__(self) -> Iterator[str]:
        """The names of the arrays and groups directly below."""
        contents = self._contents(levels=1)
        names = [*contents.ordered_arrays(), *contents.groups]
        return (name for name in names if not name.startswith("."))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *error: object) -> None:
        self._session.leave()


class Group(Namespace):
    """A dataset. Its arrays agree on the length of each named dimension, at every version.

    The handle follows it through renames, and raises `NotFound` once it is deleted or replaced.
    """

    @property
    def name(self) -> str:
        """What it is called now. Once it is deleted, what it was called when it was opened."""
        return self._session.list(self._ref, levels=0).name or _native.plain_name(self._ref)

    @property
    def sizes(self) -> dict[str, int]:
        return self._contents(levels=1).sizes()

    @property
    def attrs(self) -> Attributes:
        def change(values: dict[str, str], erase: list[str]) -> None:
            commit(self._session, lambda d: d.edits.set_attributes(0, self._ref, values, erase))

        return Attributes(lambda: self._contents(levels=0).attributes, change)

    def snapshot(self, name: str | None = None) -> "Group":
        """A handle to this version of all below. With a name, it lasts until it is deleted."""
        return Group(self._session.frozen(0, self._ref, name), self._ref)

    def append(
        self, values: Mapping[str, Any], dim: str | None = None, *, repeat_labels: bool = False
    ) -> range:
        """Adds and publishes steps of every array that has `dim`, and returns their indices.

        `values` are stored as they are, by array name. `dim` is the arrays' ordering dimension
        unless given. Safe from many clients at once. Labels that are unique stay so, unless
        `repeat_labels` is set. After `unpublish`, the steps take the place of the withdrawn ones,
        unless their labels come after all of those.
        """

        def build(draft: Draft) -> range:
            contents = self._contents()
            along = dim or _ordering_dim(contents, values)
            return append_to_all(self._session, draft, contents, along, values, repeat_labels)

        return commit(self._session, build)

    def resize(self, /, **lengths: Any) -> None:
        """Grows dimensions in every array that has them.

        Give each a new length, or a dict with the new steps' labels by array name, as in
        `resize(time={"time": [48, 54]})`. Labels are needed where fill would pass for one.
        """

        with self.transaction() as transaction:
            transaction.resize(self, **lengths)

    def _steps(self, dim: str | None) -> _native.GroupSteps:
        return self._session.client.steps_of(self._ref, dim or "", self._session.snapshot)

    def publish(self, step: int, *, dim: str | None = None) -> None:
        """Says, for all arrays at once, that a step is whole.

        Steps run along the ordering dimension of the group's variables, unless `dim` names another.
        Arrays without it, such as a mask, take no part, here or in the calls below.
        """
        step = checked_step(step)
        commit(self._session, lambda draft: self._steps(dim).publish(step, draft.edits))

    def unpublish(self, step: int, *, dim: str | None = None) -> None:
        """Withdraws the step and all later ones, as before a restarted model writes them again."""
        step = checked_step(step)
        commit(self._session, lambda draft: self._steps(dim).unpublish(step, draft.edits))

    def retain(self, steps: int | None, *, dim: str | None = None) -> None:
        """`Array.retain`, for its arrays and those that join later, except the labels of steps.

        The window follows the newest step that all of them have published.
        """
        window = checked_window(steps)
        commit(self._session, lambda draft: self._steps(dim).retain(window, draft.edits))

    def retain_cycles(self, cycles: int | None) -> None:
        """Keeps this many children, whose names differ only in their numbers. Those with older
        dates are deleted, now and whenever a new one publishes a step. None ends that."""
        count = checked_window(cycles)
        client = self._session.writer()
        commit(self._session, lambda d: d.edits.extend(client.plan_retain_cycles(self._ref, count)))

    def latest(self, *, dim: str | None = None) -> int | None:
        """The newest step that all arrays have published."""
        listing = self._session.list(self._ref, missing_ok=False)
        try:
            return _native.GroupSteps.of(listing, dim or "").latest
        except NotFound:  # It is still being made.
            return None

    def wait(self, step: int, timeout: float | None = None, *, dim: str | None = None) -> None:
        """Blocks until all arrays have published the step. Raises `TimedOut` after `timeout`."""
        step = checked_step(step)
        if self._session.snapshot is None:
            self._session.client.wait_for_step(self._ref, step, wait_limit(timeout), dim or "")
        elif not any(run.start <= step < run.stop for run in self._steps(dim).published):
            raise TimedOut(f"step {step} is not published in this snapshot")

    def drop(self, /, **steps: DatesOrSteps) -> None:
        """Frees steps of every array that has the dimension, except those that label it.

        Takes indices or dates, as `Array.drop` does.
        """

        def build(draft: Draft) -> None:
            for dim, given in steps.items():
                if dates := as_dates(given):
                    found = self._session.client.plan_drop_dates(self._ref, dim, *dates)
                    draft.edits.extend(found)
                    if not found and not isinstance(given, slice):
                        raise ValueError(f"{self.name!r} has no step at {given}")
                else:
                    series = self._steps(dim)
                    series.drop(*steps_to_drop(given, series.length), draft.edits)

        commit(self._session, build)

    def __dask_tokenize__(self) -> str:
        return uuid.uuid4().hex  # As for an array.

    def __repr__(self) -> str:
        return f"<upwell.Group {_native.plain_name(self._ref)!r}>"


def _ordering_dim(contents: Contents, names: Iterable[str]) -> str:
    orders = {contents.arrays[name].spec.order for name in names if name in contents.arrays}
    if len(orders) != 1:
        raise ValueError(
            f"give values for arrays of {contents.name!r} that share an ordering dimension, "
            f"or name one with dim=; its arrays are {tuple(contents.arrays)}"
        )
    return orders.pop()
