"""The records of netCDF files that a model may still be writing."""

import contextlib
import errno
import functools
import glob
import itertools
import os
import stat
import time
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

import numpy as np

from upwell._files import classic, hdf5, netcdf_source, ranks, records, series
from upwell._files.records import Flags
from upwell._files.source import Source
from upwell._follow import holes
from upwell._follow.pattern import Stamp
from upwell._follow.record import POOL, Record

# xarray defines each variable only once it has written the one before, and nothing in a file says
# that more will come. So a dataset is made only from files that have gained records, or rested.
REST_S = 0.3
REST_WHILE_OPEN_S = 5.0
UNSETTLED = "may yet get more variables"


@dataclass
class Notes:
    """What one feed of a run tells the next."""

    lengths: dict[str, int] = field(default_factory=dict)
    grown: set[str] = field(default_factory=set)  # They were seen to gain records.


@dataclass(eq=False)
class _File:
    source: Source
    header: classic.Header | None
    dims: dict[str, tuple[str | None, ...]]  # Before a scalar time has become one.
    times: dict[int, Any] = field(default_factory=dict)
    stored: dict[str, Flags | None] = field(default_factory=dict)  # As HDF5 has told.

    @property
    def name(self) -> str:
        return self.source.file

    @property
    def family(self) -> frozenset[str]:
        return frozenset(self.source.cells)


def _scan(file: str, skip: Collection[str]) -> _File:
    with netcdf_source.scanning(file, file, skip, may_be_short=True) as (source, _, header):
        return _File(source, header, {p: v.dims for p, v in source.schema.variables.items()})


def _is_being_written(file: str) -> bool:
    """By a process of this machine that this user may look at. To try HDF5's lock instead might
    make the model's own try fail."""
    real = os.path.realpath(file)
    for link in glob.iglob("/proc/[0-9]*/fd/*"):
        with contextlib.suppress(OSError):
            if os.readlink(link) == real and os.lstat(link).st_mode & stat.S_IWUSR:
                return True
    return False


def _first_unwritten_byte(file: str, start: int) -> int:
    with open(file, "rb") as raw:
        try:
            return os.lseek(raw.fileno(), start, os.SEEK_HOLE)
        except OSError as error:  # It ends before, or the file system does not tell.
            return start if error.errno == errno.ENXIO else os.fstat(raw.fileno()).st_size


def _has_row_of_zeros(cells: Any) -> bool:
    return bool(cells.dtype.kind in "iuf" and not cells.any(-1).all())


def _rising(times: Mapping[int, Any]) -> dict[int, Any]:
    """A time that goes back is a restart's, and ends the records that it overtakes."""
    kept: list[tuple[int, Any]] = []
    for index, at in times.items():
        while kept and kept[-1][1] >= at:
            kept.pop()
        kept.append((index, at))
    return dict(kept)


class NetcdfFeed:
    def __init__(
        self,
        stamps: Mapping[str, Stamp],
        rested_s: Mapping[str, float],
        dim: str | None,
        skip: Collection[str],
        notes: Notes,
    ) -> None:
        self._stamps, self._skip, self._notes = stamps, skip, notes
        self._still_since = {file: time.monotonic() - rested_s[file] for file in stamps}
        self.dim, self.problems, self._files = dim, dict[str, str](), dict[str, _File]()
        self.empty, self.ends = set[str](), dict[str, int]()
        self._is_open = functools.cache(_is_being_written)
        netcdf_source.forget_open_files()
        for name in sorted(stamps, key=series.natural):
            try:
                self._files[name] = self._with_steps(_scan(name, skip))
            except (OSError, ValueError, LookupError, OverflowError) as error:
                self.problems[name] = str(error) if name in str(error) else f"{name}: {error}"

    def _with_steps(self, file: _File) -> _File:
        if ranks.is_tile(file.source):
            raise ValueError(f"{file.name} is one rank's tile, and only whole grids are followed")
        if self.dim is None:
            times = file.source.schema.time_dims() or series.ordering_variables(file.source, "time")
            if not times:
                raise ValueError(f"{file.name} has no time; name its steps with --dim")
            self.dim = times[0].rpartition("/")[2]
        file.source = source = series.stacked(POOL, file.source, self.dim)
        length = records.length_of(source, self.dim)
        for path in series.ordering_variables(source, self.dim):  # As of the same moment.
            records.hold(POOL, source, path)
        if 0 < self._notes.lengths.get(file.name, 0) < length:
            self._notes.grown.add(file.name)
        elif length < self._notes.lengths.get(file.name, 0):
            self._notes.grown.discard(file.name)
        self._notes.lengths[file.name] = self.ends[file.name] = length
        return file

    def _drop_unwritten_time(self, file: _File, earlier: Sequence[_File], clock: str) -> None:
        """Without fill, the time of a record that has only been begun reads as zero."""
        cells = records.cells_of(POOL, file.source, clock)
        if (last := len(cells) - 1) in file.times and cells.ndim == 1 and not cells[last]:
            others = [t for own in earlier if own.family == file.family for t in own.times.values()]
            others += (t for index, t in file.times.items() if index != last)
            if any(file.times[last] <= other for other in others):
                del file.times[last]

    def _without_dead_ends(self, files: Sequence[_File]) -> dict[Any, tuple[_File, int]]:
        """Of files that have the same variables, a newer one that begins within an older one is a
        restart's. Then the rest of the older one no longer counts."""
        found: dict[Any, tuple[_File, int]] = {}
        for file in sorted(files, key=lambda file: self._stamps[file.name].modified_ns):
            times = _rising(file.times)
            if (first := min(times.values())) in found:
                older, start = found[first]
                for index, at in older.times.items():
                    if index > start and found.get(at) == (older, index):
                        del found[at]
            found |= {at: (file, index) for index, at in times.items()}
        return found

    def records(self, dataset: records.Dataset) -> tuple[dict[int, Any], list[Record]]:
        files, self._dataset = [*self._files.values()], dataset
        sources = [file.source for file in files]
        clock = records.clock_of(POOL, sources, dataset.dim)
        stored, *given = records.times_of(POOL, dataset, sources, clock)
        for number, (file, times) in enumerate(zip(files, given, strict=True)):
            file.times = times
            self._drop_unwritten_time(file, files[:number], clock)
            if len(times) > 1 and all(a > b for a, b in itertools.pairwise(times.values())):
                raise ValueError(
                    f"{clock!r} falls in {file.name}, and only rising times are followed"
                )
        self.empty = {file.name for file in files if not file.times}
        self._left: set[str] = set()
        shares: dict[Any, dict[str, int]] = {}
        self._families = {file.family for file in files}
        for family in self._families:
            own = [file for file in files if file.family == family]
            empty = next((at for at, file in enumerate(own) if not file.times), len(own))
            if any(file.times for file in own[empty:]):
                name = own[empty].name
                self.problems[name] = f"{name} has no record with a time yet"
            timed = [file for file in own if file.times]
            newest = max((max(file.times.values()) for file in timed), default=None)
            self._left |= {file.name for file in timed if newest not in file.times.values()}
            for at, (file, index) in self._without_dead_ends(timed).items():
                shares.setdefault(at, {})[file.name] = index
        return stored, [self._record(at, shares[at], self._files) for at in sorted(shares)]

    def _record(self, at: Any, places: Mapping[str, int], files: Mapping[str, _File]) -> Record:
        dim = self._dataset.dim

        def describe() -> list[Source]:
            return [records.cut(files[name].source, dim, n, n + 1) for name, n in places.items()]

        return Record(at, dim, places, describe)

    def read_again(self, record: Record) -> Record | None:
        netcdf_source.forget_open_files()
        files = {name: _scan(name, self._skip) for name in record.places}
        for name, file in files.items():
            file.source = series.stacked(POOL, file.source, record.dim)
            if records.length_of(file.source, record.dim) <= record.places[name]:
                return None
        return self._record(record.time, record.places, files)

    def _has_all_variables(self, name: str) -> bool:
        is_open = not self._files[name].header and self._is_open(name)
        rested_s = time.monotonic() - self._still_since[name]
        is_still = Stamp.of(name) == self._stamps[name]
        return name in self._notes.grown or (
            is_still and rested_s >= (REST_WHILE_OPEN_S if is_open else REST_S)
        )

    def _stored_indices(self, file: _File, path: str) -> Flags | None:
        if path not in file.stored:
            dims, dim = file.dims[path], self._dataset.dim
            with hdf5.opened(file.name) as raw:
                axis = dims.index(dim) if dim in dims else 0
                flags = hdf5.stored_indices(hdf5.dataset_at(raw, path), axis)
            file.stored[path] = flags if flags is None or dim in dims else np.array([flags.all()])
        return file.stored[path]

    def _lies_in_hole(self, file: _File, path: str, index: int) -> bool:
        """A tool that copies an HDF5 file may give it its size first, and its bytes later."""
        if _first_unwritten_byte(file.name, 0) >= os.path.getsize(file.name):
            return False
        dims, dim = file.dims[path], self._dataset.dim
        with hdf5.opened(file.name) as raw:
            axis = dims.index(dim) if dim in dims else None
            ranges = hdf5.byte_ranges(hdf5.dataset_at(raw, path), axis, index)
        return any(_first_unwritten_byte(file.name, own.start) < own.stop for own in ranges)

    def _lacks_bytes(self, name: str, path: str, index: int, *, is_passed: bool) -> bool:
        """Without fill, cells that nobody has written read as zeros, or as anything. Some file
        systems store no zeros either, so their holes count only until the model has passed them."""
        file = self._files[name]
        if not file.header:
            stored = self._stored_indices(file, path)
            if stored is not None and not stored[index : index + 1].any():
                return True
            return not is_passed and self._lies_in_hole(file, path, index)
        slabs = file.header.variables[path]
        start = slabs.starts[index if slabs.stride_bytes else 0]
        written = os.path.getsize(name) if is_passed else _first_unwritten_byte(name, start)
        return written < start + slabs.size_bytes

    def _doubt_without_fill(
        self,
        path: str,
        record: Record,
        before: Record | None,
        after: Record | None,
        writer: holes.Writer,
    ) -> str | None:
        file = self._files[name := record.paths[path].file]
        has_fill = not file.header and self._stored_indices(file, path) is None
        if has_fill and not self._lies_in_hole(file, path, record.places[name]):
            return None

        def has_zeros(own: Record | None) -> bool:
            return bool(own and path in own.paths and _has_row_of_zeros(own.cells(path)))

        has_gone_on = bool(after and (writer.goes_on or writer.has_left))
        is_passed = has_gone_on and has_zeros(before or record)
        if is_passed and after and path in after.paths and name in after.places:
            is_passed = bool(np.count_nonzero(after.cells(path)))
        if self._lacks_bytes(name, path, record.places[name], is_passed=is_passed):
            return "has cells that are not in the file yet"
        has_new_zeros = before and has_zeros(record) and not has_zeros(before)
        if has_new_zeros and not has_gone_on and (not after or writer.is_there()):
            return "has zeros that the model may yet write over"
        return None

    def _variable_doubt(
        self, path: str, record: Record, before: Record | None, later: Sequence[Record]
    ) -> str | None:
        name, own = record.paths[path].file, record.has_values(path)

        def neighbour(other: Record | None) -> Flags | None:
            flags = other.has_values(path) if other and path in other.paths else None
            return flags if flags is not None and flags.shape == own.shape else None

        @functools.cache
        def after(count: int) -> Flags | None:
            return neighbour(later[count]) if count < len(later) else None

        goes_on = name in self._notes.grown or bool(later and name not in later[0].places)
        writer = holes.Writer(goes_on, name in self._left, lambda: self._is_open(name))
        why = self._doubt_without_fill(path, record, before, later[0] if later else None, writer)
        if why or own.all():
            return why
        return holes.judge(own, neighbour(before), after, writer).value or None

    def _first_doubt(self, record: Record, later: Sequence[Record]) -> str | None:
        """The first record brings the variables that have no steps."""
        if len(record.places) < len(self._families):
            return "the files of other variables lack its time"
        for source in record.sources:
            if not self._has_all_variables(source.file):
                return UNSETTLED
            for path, own in source.schema.variables.items():
                if record.dim in own.dims or not own.shape:
                    continue
                if self._lacks_bytes(source.file, path, 0, is_passed=bool(later)):
                    return f"{path!r} has cells that are not in the file yet"
                cells = records.cells_of(POOL, source, path)
                if not later and not np.all(records.has_values(source, path, cells)):
                    return f"{path!r} {holes.Verdict.UNKNOWN.value}"
        return None

    def doubt(self, record: Record, before: Record | None, later: Sequence[Record]) -> str | None:
        if not self._dataset.run and before is None and (why := self._first_doubt(record, later)):
            return why
        # A static variable that has differed between files lies along the dataset's steps.
        if lacking := self._dataset.needed.difference(*(own.cells for own in record.sources)):
            return f"it lacks {min(lacking)!r}"
        for path in record.paths:
            if why := self._variable_doubt(path, record, before, later):
                return f"{path!r} {why}"
        return None
