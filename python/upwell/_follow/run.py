"""One look at the files of one run, which publishes the steps that they have finished."""

import bisect
import itertools
import math
import time
from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

from upwell import _native
from upwell._catalog import Contents, exists
from upwell._commit import commit
from upwell._files import appending, netcdf_source, records, series
from upwell._files.finding import is_grib, is_hdf5
from upwell._files.labels import grid_variables, label_variables
from upwell._follow import grib_feed, groups, netcdf_feed
from upwell._follow.pattern import RunName, Stamp
from upwell._follow.record import POOL, Feed, Record
from upwell._native import RangeSet
from upwell._session import Session
from upwell._spec import equal_cells
from upwell.errors import Error

BATCH_BYTES = 128 << 20
MAX_BATCH_STEPS = 256
TICK_S = 2.0  # A file may change this long after a look, and keep its stamp.
AUDIT_S = 0.1  # Of each look, for comparing old records. A new step waits no longer for that.
NEIGHBOURS = 3  # As many later records as any doubt asks for.
WHOLE_FILE = math.inf
LEAST_HDF5_BYTES = 1024  # Of a netCDF-4 file that has a record.


@dataclass(frozen=True)
class Settings:
    dim: str | None
    skip: Collection[str]
    chunks: Mapping[str, int] | None


def _was_emptied(file: str, old: Stamp, new: Stamp) -> bool:
    """HDF5 shortens a file that has all its records, too, as it moves compressed chunks."""
    is_bare = new.size_bytes < LEAST_HDF5_BYTES
    return new.size_bytes < old.size_bytes and (is_bare or not is_hdf5(file))


@dataclass
class Memory:
    """What one look tells the next. To lose it may cost time, but nothing else."""

    stamps: dict[str, Stamp] = field(default_factory=dict)
    stamped_at: dict[str, float] = field(default_factory=dict)
    settled: set[str] = field(default_factory=set)  # Nothing in them is left to do.
    changed: set[str] = field(default_factory=set)  # Since their published records were compared.
    rewritten: set[str] = field(default_factory=set)  # They changed, and did not grow.
    # By file, the place before which it may still have cells that an earlier run wrote.
    old_until: dict[str, float] = field(default_factory=dict)
    to_audit: dict[int, None] = field(default_factory=dict)  # Steps, in turn.
    left_out: set[str] = field(default_factory=set)  # It has said that they came too late.
    rerun_at: int | None = None
    is_new: bool = True
    held: dict[int, int] = field(default_factory=dict)  # By array, its published or dropped steps.
    members: frozenset[str] | None = None  # Those that have their groups.
    netcdf: netcdf_feed.Notes = field(default_factory=netcdf_feed.Notes)
    grib: grib_feed.Notes = field(default_factory=grib_feed.Notes)

    def note(self, stamps: Mapping[str, Stamp], were_there: bool) -> None:
        """`were_there` says that nobody has seen the new files being made."""
        for file, stamp in stamps.items():
            if (old := self.stamps.get(file)) == stamp:
                continue
            self.settled.discard(file)
            self.stamped_at[file] = time.monotonic()
            if old is None and were_there:
                self.old_until[file] = WHOLE_FILE
                continue
            self.changed.add(file)
            if old is None or old.inode != stamp.inode or _was_emptied(file, old, stamp):
                self.old_until[file] = 0
            if old is None or old.inode != stamp.inode or stamp.size_bytes <= old.size_bytes:
                self.rewritten.add(file)
        self.stamps = dict(stamps)

    def note_ends(self, ends: Mapping[str, int]) -> None:
        """Whatever a file gains from now on is no earlier run's."""
        self.old_until |= {file: min(end, self.old_until[file]) for file, end in ends.items()}

    def has_lost_steps(self, contents: Contents) -> bool:
        """Since it was last asked, as by a revert or a recovery."""
        before, infos = self.held, appending.infos_by_path(contents).values()
        self.held = {
            info.id: len(RangeSet.of(info.published) | RangeSet.of(info.dropped)) for info in infos
        }
        return any(self.held.get(array, -1) < count for array, count in before.items())


@dataclass
class Outcome:
    memory: Memory
    done: list[str] = field(default_factory=list)
    waits: list[str] = field(default_factory=list)  # Worth telling if they last.
    again_in_s: float | None = None  # Even if no file changes.

    def look_again_in(self, time_s: float) -> None:
        self.again_in_s = time_s if self.again_in_s is None else min(time_s, self.again_in_s)


class _Changed(Exception):
    """A file has changed under the look."""


class _Pass:
    """Works from one version of the dataset, and makes at most one change to it."""

    def __init__(
        self,
        session: Session,
        feed: Feed,
        dataset: records.Dataset,
        settings: Settings,
        outcome: Outcome,
    ) -> None:
        self._session, self._feed, self._dataset = session, feed, dataset
        self._settings, self._outcome, self._memory = settings, outcome, outcome.memory
        times, found = feed.records(dataset)
        bar = min(map(series.natural, feed.problems), default=None)
        self._records = [
            own for own in found if bar is None or all(series.natural(f) < bar for f in own.places)
        ]
        self.busy = {file for own in {*found} - {*self._records} for file in own.places}
        in_turn = sorted(times, key=lambda step: step in dataset.published)
        self._step_of = {times[step]: step for step in in_turn}
        self._standing = sorted((times[step], step) for step in times if step in dataset.published)
        self._published = {
            step: own
            for own in self._records
            if (step := self._step_of.get(own.time)) is not None and step in dataset.published
        }
        self._stored: dict[int, Record] = {}

    def _stored_step(self, step: int | None) -> Record | None:
        """None if it has no cells."""
        dataset = self._dataset
        if step is None or step in dataset.dropped or step not in dataset.written:
            return None
        if step not in self._stored:
            while len(self._stored) > NEIGHBOURS:
                del self._stored[next(iter(self._stored))]
            self._stored[step] = Record(None, dataset.dim, {}, lambda: [dataset.step(step)])
        return self._stored[step]

    def _before(self, record: Record) -> Record | None:
        at = bisect.bisect_left(self._standing, (record.time,))
        return self._stored_step(self._standing[at - 1][1]) if at else None

    def _compared(
        self, record: Record, stored: Record
    ) -> Iterator[tuple[str, records.Flags, records.Flags]]:
        """For each variable that holds data: which cells are the same, and which have values."""
        labels = {path for source in record.sources for path in label_variables(source.schema)}
        for path in sorted(record.paths.keys() & stored.paths.keys() - labels):
            pair = stored.held(path), record.held(path)
            yield path, *self._dataset.values_beside(POOL, *pair, path)

    def _differing(self, record: Record) -> Iterator[str]:
        """The variables that have values which its step lacks. Missing ones may be on their way."""
        if stored := self._stored_step(self._step_of.get(record.time)):
            compared = self._compared(record, stored)
            yield from (path for path, same, known in compared if (known & ~same).any())

    def _is_rerun(self, record: Record) -> bool:
        try:
            return any(self._differing(record))
        except ValueError:
            if record.paths.keys() <= self._dataset.infos.keys() and not self._feed.doubt(
                record, None, []
            ):
                raise
            return False  # It is being written again, and lacks some levels so far.
        finally:
            record.release()

    def _note_changes(self) -> list[int]:
        """Returns the steps to compare at once. A rerun in place comes to those in the end."""
        memory, newest, urgent = self._memory, dict[str, int](), []
        for step, own in sorted(self._published.items()):
            newest |= dict.fromkeys(own.places, step)
        if memory.is_new and self._published:
            urgent.append(last := max(self._published))
            memory.rewritten |= self._published[last].places.keys()
            earliest_ns = math.inf
            for _, own in sorted(self._published.items(), reverse=True):
                if self._modified_ns(own) > earliest_ns:
                    memory.rewritten |= own.places.keys()
                earliest_ns = min(earliest_ns, self._modified_ns(own))
        urgent += (newest[file] for file in memory.changed & newest.keys())
        for step, own in sorted(self._published.items(), reverse=True):
            if step not in urgent and memory.rewritten & own.places.keys():
                memory.to_audit.setdefault(step)
        return sorted({*urgent, *(step for step in self._published if step == memory.rerun_at)})

    def _audits(self) -> Iterator[int]:
        until = time.monotonic() + AUDIT_S
        while self._memory.to_audit and time.monotonic() < until:
            step = next(iter(self._memory.to_audit))
            if step in self._published:
                yield step
            del self._memory.to_audit[step]

    def _find_rerun(self, steps: Iterator[int]) -> bool:
        """Notes the first step of those that the files now have with other values."""
        found = next((step for step in steps if self._is_rerun(self._published[step])), None)
        if found is not None:
            earlier = sorted((step for step in self._published if step < found), reverse=True)
            differing = itertools.takewhile(lambda s: self._is_rerun(self._published[s]), earlier)
            found = min(differing, default=found)
        self._memory.rerun_at = found
        return found is not None

    def _modified_ns(self, record: Record) -> int:
        return max(self._memory.stamps[file].modified_ns for file in record.places)

    def _is_fresh(self, record: Record) -> bool:
        return all(at >= self._memory.old_until[file] for file, at in record.places.items())

    def _old_variables(self, record: Record) -> set[str]:
        """Those with rows that may be left from the run that wrote its step. A model that restarts
        may write over its old records, and then no fill shows how far it has come."""
        step, old = self._step_of.get(record.time), set[str]()
        if step is None or self._is_fresh(record) or not (stored := self._stored_step(step)):
            return old
        earlier = self._stored_step(step - 1) if step else None
        for path, same, known in self._compared(record, stored):
            if same.ndim == 1 and record.cells(path).dtype.kind != "f":
                continue  # It counts the model's steps.
            is_old = same.all(-1) & known.any(-1)
            if earlier:  # What stays the same from step to step does so from run to run too.
                is_old &= ~equal_cells(earlier.cells(path), stored.cells(path)).all(-1)
            if is_old.any():
                old.add(path)
        return old

    def _has_only_newer_files(self, later: Record, record: Record) -> bool:
        """Of several files for each step, a rerun may write one variable's first."""
        oldest_ns = min(self._memory.stamps[file].modified_ns for file in later.places)
        return len(record.places) == 1 or oldest_ns >= self._modified_ns(record)

    def _has_been_passed(self, record: Record, old: set[str], later: Sequence[Record]) -> bool:
        """Whether the model's present run has gone on, with the `old` variables too."""
        for before, own in zip([record, *later], later, strict=False):
            is_added = own.places.keys() == record.places.keys() and self._is_fresh(own)
            if is_added or not self._stored_step(self._step_of.get(own.time)):
                is_passed = not self._feed.doubt(own, before, [])
            elif own.places.keys().isdisjoint(record.places):
                is_passed = self._has_only_newer_files(own, record) and any(self._differing(own))
            else:
                is_passed = old <= set(self._differing(own))
            if before is not record:
                before.release()
            if is_passed:
                return True
        return False

    def _doubt(self, record: Record, before: Record | None, later: Sequence[Record]) -> str | None:
        if (old := self._old_variables(record)) and not self._has_been_passed(record, old, later):
            return f"{min(old)!r} has cells of the last run, which the model may yet write over"
        return self._feed.doubt(record, before, later[:NEIGHBOURS])

    def _pending(self) -> tuple[list[Record], list[Record]]:
        """The records that come after the steps that stay published, and those that are late."""
        rerun_at, run = self._memory.rerun_at, self._dataset.run
        if rerun_at is not None:
            self._standing = [(at, step) for at, step in self._standing if step < rerun_at]
        standing = {at for at, _ in self._standing}
        anchor = self._published.get(
            max(self._published, default=0) if rerun_at is None else rerun_at
        )
        has_restarted = rerun_at is not None or (run and run.next_step < run.length)
        new, late = [], []
        for own in (own for own in self._records if own.time not in standing):
            if self._standing and own.time < self._standing[-1][0]:
                late.append(own)
            elif has_restarted and anchor and self._modified_ns(own) < self._modified_ns(anchor):
                new += [own] * self._is_rerun(own)  # Or else its file is left from the old run.
            else:
                new.append(own)
        return new, late

    def _finished(self, pending: Sequence[Record]) -> list[Record]:
        batch, size_bytes = list[Record](), 0
        may_have_gaps = self._dataset.contents.has_interval(self._dataset.dim)
        for at, own in enumerate(pending[: 1 if may_have_gaps else MAX_BATCH_STEPS]):
            if why := self._doubt(
                own, batch[-1] if batch else self._before(own), pending[at + 1 :]
            ):
                if why == netcdf_feed.UNSETTLED:
                    self._outcome.look_again_in(netcdf_feed.REST_S)
                elif not batch:
                    self._outcome.waits.append(f"the next step, in {own}, must wait: {why}")
                break
            if batch and own.paths.keys() != batch[0].paths.keys():
                break
            batch.append(own)
            size_bytes += sum(own.cells(path).nbytes for path in own.paths)
            if size_bytes >= BATCH_BYTES or not self._dataset.run:
                break
        return batch

    def _check_unchanged(self, batch: Sequence[Record]) -> None:
        """A library that reads while the model writes may give anything, but not twice the same.
        This also shows that the cells were final when the later records were read."""
        for own in batch:
            now = self._feed.read_again(own)
            if now is None or now.paths.keys() != own.paths.keys():
                raise _Changed
            for path in own.paths if now is not own else ():
                old, new = (np.ravel(record.cells(path)).view(np.uint8) for record in (own, now))
                if not np.array_equal(old, new):
                    raise _Changed

    def _withdraw(self, step: int, first: Record) -> None:
        dataset = self._dataset
        for source in first.sources:  # A file that cannot be appended must withdraw nothing.
            for path in grid_variables(source.schema) & dataset.infos.keys() - first.paths.keys():
                if series.first_to_differ(POOL, [dataset.source, source], path):
                    raise ValueError(f"{path!r} differs between {source.file} and the dataset")
        runs = _native.GroupSteps.of(dataset.contents.listing(), dataset.dim)
        commit(self._session, lambda draft: runs.unpublish(step, draft.edits, False))
        self._memory.rerun_at = None
        self._outcome.done.append(
            f"withdrew the steps from {step} on, since {first} has new values"
        )

    def _publish(self, batch: Sequence[Record]) -> None:
        self._check_unchanged(batch)
        first, dataset = batch[0], self._dataset
        if first.paths.keys() - dataset.infos.keys():
            source = series.combine(POOL, first.sources, dataset.dim, sort=True)
            groups.add_arrays(self._session, dataset, source, self._settings.chunks)
        if self._memory.rerun_at is not None:
            self._withdraw(self._memory.rerun_at, first)
        append = appending.Append(self._session, dataset.contents.name, POOL, 1, lambda: None)
        append.run([source for own in batch for source in own.sources], dataset.dim, sort=True)
        for file, at in (place for own in batch for place in own.places.items()):
            self._memory.old_until[file] = max(self._memory.old_until[file], at + 1)
        count = f"{len(batch)} steps, the last" if len(batch) > 1 else "a step"
        self._outcome.done.append(f"published {count} from {batch[-1]}")

    def _fill_gap(self, late: Record) -> bool:
        if late.time not in self._step_of:
            has_expired = self._dataset.dropped and late.time < self._standing[0][0]
            if not has_expired and late.places.keys() - self._memory.left_out:
                self._memory.left_out |= late.places.keys()
                self._outcome.done.append(
                    f"left out a step of {late}, since later ones are published; "
                    "`upwell set-steps --every` keeps the place of a late step"
                )
            return False
        if self._step_of[late.time] in self._dataset.dropped or self._old_variables(late):
            return False
        later = [own for own in self._records if own.time > late.time][:NEIGHBOURS]
        if why := self._feed.doubt(late, self._before(late), later):
            self._outcome.waits.append(f"a late step, in {late}, must wait: {why}")
            self.busy |= late.places.keys()
            return False
        self._publish([late])
        return True

    def run(self) -> bool:
        """Returns whether there may be more to do at once."""
        memory, was_known = self._memory, self._memory.rerun_at is not None
        is_rerun = self._find_rerun(iter(self._note_changes()))
        memory.changed &= self.busy
        memory.rewritten &= self.busy
        memory.is_new = False
        new, late = self._pending()
        batch = [] if is_rerun and memory.settled else self._finished(new)
        if batch:
            self._publish(batch)
            return True
        if not is_rerun and any(map(self._fill_gap, late)):
            return True
        is_rerun = is_rerun or self._find_rerun(self._audits())
        if is_rerun and (memory.settled or not was_known):  # It may have begun in a settled file.
            memory.settled.clear()
            raise _Changed
        awaited = [
            self._published.get(s) for s in (*memory.to_audit, max(self._published, default=0))
        ]
        for own in self._records if is_rerun else (*new, *filter(None, awaited)):
            self.busy |= own.places.keys()
        return False


def _feed(session: Session, contents: Contents, settings: Settings, memory: Memory) -> Feed:
    stamps = {file: own for file, own in memory.stamps.items() if file not in memory.settled}
    dim = settings.dim or (contents.steps_dim() if contents.id else None)
    if any(is_grib(Path(file)) for file in stamps):
        return grib_feed.GribFeed(session, stamps, dim, settings.skip, memory.grib)
    rested_s = {file: time.monotonic() - memory.stamped_at[file] for file in stamps}
    return netcdf_feed.NetcdfFeed(stamps, rested_s, dim, settings.skip, memory.netcdf)


def _contents(session: Session, name: str, memory: Memory) -> Contents:
    listing = session.list(name)
    is_there = listing.arrays or listing.name in listing.groups
    if (contents := Contents.of(listing) if is_there else Contents(name, {}, {}, {})).lone:
        raise ValueError(f"{name!r} is an array; give the name of a group, or a new one")
    if memory.has_lost_steps(contents) and memory.settled:
        memory.settled.clear()
        memory.is_new = True
        raise _Changed
    return contents


def _advance(session: Session, name: RunName, settings: Settings, outcome: Outcome) -> None:
    memory, began = outcome.memory, time.monotonic()
    contents = _contents(session, str(name), memory)
    feed = _feed(session, contents, settings, memory)
    memory.note_ends(feed.ends)
    outcome.waits += feed.problems.values()
    if feed.problems.keys() == memory.stamps.keys() - memory.settled:
        return
    if feed.dim is None:
        raise ValueError("the files have only one time so far, and more fields of it may come")
    # A backlog makes way for other runs, but not so often that scanning takes most of the time.
    until = time.monotonic() + max(1, 10 * (time.monotonic() - began))
    while True:
        if not groups.inherits_interval(session, name, contents, feed.dim):
            dataset = records.Dataset.of(session, contents, feed.dim)
            if not (own := _Pass(session, feed, dataset, settings, outcome)).run():
                break
        if time.monotonic() > until:
            raise _Changed
        if groups.has_expired(session, name):
            return
        contents = _contents(session, str(name), memory)
    outcome.waits += feed.problems.values()
    for file in memory.stamps.keys() - memory.settled - feed.problems.keys():
        if (rested_s := began - memory.stamped_at[file]) < TICK_S:
            outcome.look_again_in(TICK_S - rested_s)
        elif file not in own.busy and file not in feed.empty:
            memory.settled.add(file)
    if memory.to_audit and memory.rerun_at is None:
        outcome.look_again_in(10 * AUDIT_S)


def look(
    session: Session, name: RunName, members: frozenset[str], settings: Settings, memory: Memory
) -> Outcome:
    """`members` are those of its ensemble that have files. What goes wrong is one of the waits."""
    outcome = Outcome(memory)
    try:
        if groups.has_expired(session, name):
            return outcome
        if memory.members != members or not exists(session, str(name)):
            groups.declare(session, name, members)
            memory.members = members
        _advance(session, name, settings, outcome)
    except _Changed:
        outcome.look_again_in(0)
    except (Error, OSError, ValueError, ImportError) as error:
        outcome.waits.append(str(error))
    except Exception as error:  # A damaged file may make a library raise anything.
        files = sorted(memory.stamps.keys() - memory.settled, key=series.natural)
        outcome.waits.append(f"cannot take {' or '.join(files[-NEIGHBOURS:])}: {error!r}")
    finally:
        netcdf_source.forget_open_files()
    return outcome
