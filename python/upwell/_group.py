"""Groups: named collections of arrays that share dimensions."""

import builtins
import uuid
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import replace
from datetime import timedelta
from typing import Any, Self

from numpy.typing import DTypeLike

from upwell import _attributes, _native
from upwell._array import Array
from upwell._attributes import Attributes
from upwell._catalog import Contents, exists, join
from upwell._commit import Draft, after_commit, commit
from upwell._dates import DatesOrSteps, as_dates
from upwell._declaring import (
    checked_count,
    checked_dim,
    checked_interval,
    checked_patterns,
    cycle_rule,
    is_finished,
)
from upwell._growing import append_to_all, covered_runs, dim_to_append
from upwell._history import PastMoment, When, find_moment, history_of, keep_history
from upwell._room import Usage, set_quota, usage_of
from upwell._session import Session
from upwell._spec import Chunks, make_spec
from upwell._steps import checked_step, steps_to_drop, wait_limit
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
        chunk's owner. `codec` is "packed", "zstd", "lz4" or "none". `keep_bits` rounds floats as
        they are written, like netCDF's BitRound. A shape of () makes a scalar.
        """
        spec = make_spec(
            join(self._ref, name), shape, dtype, chunks=chunks, dims=dims, order=order,
            partition=partition, fill_value=fill_value, codec=codec, attrs=attrs,
            keep_bits=keep_bits,
        )  # fmt: skip
        return Array(self._session, self._session.writer().create_array(spec))

    def create_group(
        self, name: str, attrs: Mapping[str, Any] | None = None, *, steps: str | None = None
    ) -> "Group":
        """`steps` names the dimension along which its steps run, if that is not "time"."""
        path, stored = join(self._ref, name), _attributes.encode(attrs or {})
        if steps is not None:
            stored[_native.STEPS_KEY] = checked_dim(steps)
        return Group(self._session, self._session.writer().create_group(path, stored))

    def open(
        self,
        name: str,
        *,
        read_only: bool = False,
        snapshot: str | None = None,
        at: When | None = None,
    ) -> Any:
        """The `Array` or `Group` of that name: as it is now, in a named snapshot, or `at` one of
        the moments of its `history`. A time stands for the first moment since then."""
        path = join(self._ref, name)
        session = self._session if snapshot is None else self._session.at(snapshot)
        if at is not None:
            if session.snapshot is not None:
                raise ValueError("a snapshot has no history; give at= to a live handle, alone")
            if (moment := find_moment(session, path, at)) is None:
                present = self.open(name).snapshot()
                # Something may have been overwritten between the search and the snapshot.
                if (moment := find_moment(session, path, at)) is None:
                    return present
            session = replace(session, snapshot=session.client.open_moment(moment))
        session = replace(session, read_only=session.read_only or read_only, temporary=False)
        try:
            return Array(session, session.open_array(path))
        except NotFound:
            pass
        found = Contents.fetch(session, path, levels=0)
        if found.lone:  # An array has just been given the name.
            return Array(session, session.open_array(*found.arrays.values()))
        return Group(session, found.ref)

    def list(self, *, hidden: bool = False) -> builtins.list[str]:
        """The names of all arrays below. Names that start with "." are hidden."""
        listing = self._session.list(self._ref, missing_ok=False)
        start = len(listing.name) + 1 if listing.name else 0
        names = [info.spec.name[start:] for info in listing.arrays]
        return [name for name in names if hidden or not name.startswith(".")]

    def delete(self, name: str) -> None:
        """Removes an array, or a group with all below it. `revert` brings it back."""
        path = join(self._ref, name)
        commit(self._session, lambda draft: draft.edits.remove(path))

    def rename(self, old: str, new: str, *, replace: bool = False) -> None:
        """With `replace`, the same commit deletes whatever has the new name."""
        paths = join(self._ref, old), join(self._ref, new)
        commit(self._session, lambda draft: draft.edits.rename(*paths, replace))

    def history(self, name: str | None = None) -> builtins.list[PastMoment]:
        """The moments just before something was overwritten or removed, newest first. The name
        may have been deleted. Without one, they are those of everything below."""
        return history_of(self._session, self._ref if name is None else join(self._ref, name))

    def revert(self, name: str, at: When) -> None:
        """Makes the name, with all below it, what `open(name, at=at)` shows.

        That is one commit, which has a moment of its own, and so can be undone.
        """
        path, client = join(self._ref, name), self._session.writer()
        if (moment := find_moment(self._session, path, at)) is None:
            self._session.list(path, levels=0, missing_ok=False)
        else:
            client.revert(path, moment)

    def purge(self, name: str) -> None:
        """Frees what only history holds of the name, for good."""
        self._session.writer().purge(join(self._ref, name))

    def transaction(self) -> Transaction:
        return Transaction(self._session)

    def __getitem__(self, name: str) -> Any:
        return self.open(name)

    def __delitem__(self, name: str) -> None:
        self.delete(name)

    def usage(self, name: str = "") -> Usage:
        """The room that it holds, or that name below it, even after a delete."""
        return usage_of(self._session, join(self._ref, name) if name != "" else self._ref)

    def __contains__(self, name: str) -> bool:
        if (found := exists(self._session, join(self._ref, name))) or not self._ref:
            return found
        self._contents(levels=0)  # It raises if the group itself is gone.
        return False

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

    def set_quota(self, size: int | str | None) -> None:
        """Limits the room of its present name, as in "20TB". None ends that. Needs an admin."""
        set_quota(self._session, self._ref, size)

    def keep_history(self, time: str | timedelta | None) -> None:
        """Says for how long its changes can be undone, as in "7d". None keeps none, and purges."""
        keep_history(self._session, self._ref, time)

    def snapshot(self, name: str | None = None) -> "Group":
        """A handle to this version of all below. With a name, it lasts until it is deleted."""
        return Group(self._session.frozen(0, self._ref, name), self._ref)

    def set_steps(self, dim: str, *, every: str | timedelta | None = None) -> None:
        """Says that its steps run along this dimension. With `every`, such as "6h", an append that
        skips times leaves a gap for them, which a later one fills. "none" ends that."""
        dim, client = checked_dim(dim), self._session.writer()
        if every is None:
            commit(self._session, lambda draft: draft.edits.set_steps(self._ref, dim))
        else:
            client.commit(_native.plan_steps(client, self._ref, dim, checked_interval(every)))

    @property
    def steps(self) -> str | None:
        """The dimension of its steps. None if it has declared none, and has no `time`."""
        return self._contents().steps_dim()

    def set_members(self, *patterns: str) -> builtins.list[str]:
        """Makes its calls cover the groups whose paths below it fit a pattern, such as "m*", now or
        later. Returns the present ones. The patterns replace the earlier ones."""
        given = checked_patterns(patterns)
        commit(self._session, lambda draft: draft.edits.set_members(self._ref, given))
        with after_commit("the members were declared"):
            return self.members

    @property
    def members(self) -> builtins.list[str]:
        """The paths of the present ones."""
        return _native.members_of(self._listing())

    def set_cycles(
        self,
        format: str | None,
        *,
        steps: int | None = None,
        members: str | Iterable[str] | None = None,
        count: int | None = None,
    ) -> None:
        """Says that the children whose names fit `format`, as "%Y-%m-%d" or "run%n", are cycles.

        Each has the `members`, and is finished once its run and `count` of them have published
        `steps` steps. Without `steps`, call `finish`. None ends the cycles and their retention.
        """
        rule = cycle_rule(format, steps, members, count)
        commit(self._session, lambda draft: draft.edits.set_cycles(self._ref, rule))

    @property
    def cycles(self) -> builtins.list[str]:
        """Their names, oldest first, finished or not."""
        return [cycle.name for cycle in _native.cycles_of(self._listing())]

    def retain_cycles(self, cycles: int | None) -> None:
        """Deletes the cycles that are older than this many finished ones, now and whenever one is
        finished. None ends that. Refused until `set_cycles`."""
        count = checked_count(cycles, "the cycles to retain")
        commit(self._session, lambda draft: draft.edits.retain_cycles(self._ref, count))

    def finish(self) -> None:
        """Says that this cycle is whole. An `unpublish` inside it undoes that."""
        commit(self._session, lambda draft: draft.edits.finish(self._ref))

    @property
    def finished(self) -> bool:
        """Whether it is a cycle that counts towards `retain_cycles`."""
        return is_finished(self._contents(levels=0).attributes)

    def _listing(self) -> _native.Listing:
        return self._session.list(self._ref, missing_ok=False)

    def append(
        self, values: Mapping[str, Any], dim: str | None = None, *, repeat_labels: bool = False
    ) -> range:
        """Adds and publishes steps of its run and its members, and returns their indices.

        `values` are stored as they are, by path. `dim` is that of the group's steps unless given.
        Safe from many clients at once. Labels stay unique and dates in order, unless
        `repeat_labels` is set. After `unpublish`, the steps take the place of the withdrawn ones,
        unless their labels come after all of those.
        """

        def build(draft: Draft) -> range:
            contents = self._contents()
            runs = covered_runs(contents, dim or dim_to_append(contents, values), values)
            return append_to_all(self._session, draft, contents, runs, values, repeat_labels)

        return commit(self._session, build)

    def resize(self, /, **lengths: Any) -> None:
        """Grows dimensions in its run and its members.

        Give each a new length, or a dict with the new steps' labels by array name, as in
        `resize(time={"time": [48, 54]})`. Labels are needed where fill would pass for one.
        """

        with self.transaction() as transaction:
            transaction.resize(self, **lengths)

    def _steps(self, dim: str | None) -> _native.GroupSteps:
        return self._session.client.steps_of(self._ref, dim or "", self._session.snapshot)

    def publish(self, step: int, *, dim: str | None = None) -> None:
        """Says, for its run and its members at once, that a step is whole.

        Steps run along `time`, unless the group has declared another dimension or `dim` names one.
        Arrays without it, such as a mask, take no part, here or in the calls below.
        """
        step = checked_step(step)
        commit(self._session, lambda draft: self._steps(dim).publish(step, draft.edits))

    def unpublish(self, step: int, *, dim: str | None = None, keep_cells: bool = False) -> None:
        """Withdraws the step and all later ones, as before a restarted model writes them again.

        Unless `keep_cells` is set, a variable's first write to such a step empties it, and the
        step can be published only once all variables have been written.
        """
        step = checked_step(step)
        commit(self._session, lambda d: self._steps(dim).unpublish(step, d.edits, keep_cells))

    def retain(self, steps: int | None, *, dim: str | None = None) -> None:
        """`Array.retain`, for its run and its members, now and later, except the labels of steps.

        The window follows the newest step that all of them have published.
        """
        window = checked_count(steps, "the steps to retain")
        plan = self._session.writer().plan_retain
        commit(self._session, lambda draft: draft.edits.extend(plan(self._ref, dim or "", window)))

    def latest(self, *, dim: str | None = None) -> int | None:
        """The newest step that all arrays have published."""
        listing = self._listing()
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
