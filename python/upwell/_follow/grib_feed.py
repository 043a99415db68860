"""The steps of GRIB files that a model may still be writing. A message says where it ends, but
nothing says how many make a step, so that is judged by the steps around it."""

import bisect
import functools
import itertools
import math
import zlib
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

from upwell._files import grib_messages, grib_source, records, series
from upwell._files.grib_messages import Field
from upwell._files.source import Source
from upwell._follow.pattern import Stamp
from upwell._follow.record import POOL, Record
from upwell._session import Session

HEAD_BYTES = 4096  # All that describes a field lies at the start of its message.

_Key = tuple[grib_messages.Kind, int | None, tuple[float, float], bool]


@dataclass
class Notes:
    """What one feed of a run tells the next: each file's fields, and its messages' heads."""

    parsed: dict[str, tuple[Stamp | None, list[Field], list[int]]] = field(default_factory=dict)


def _heads(file: str, fields: Sequence[Field]) -> list[int]:
    """Checksums, for all messages but the last."""
    starts = [own.place.offset for own in fields if not own.place.field]
    with open(file, "rb") as raw:
        sizes = ((raw.seek(start), stop - start) for start, stop in itertools.pairwise(starts))
        return [zlib.crc32(raw.read(min(size, HEAD_BYTES))) for _, size in sizes]


def _fields_in(file: str, notes: Notes) -> list[Field]:
    """Parses only what a file has gained."""
    was, known, heads = notes.parsed.get(file, (None, [], []))
    if (stamp := Stamp.of(file)) == was:
        return known
    start = known[-1].place.offset if known and _heads(file, known) == heads else 0
    fields = [own for own in known if own.place.offset < start]
    fields += grib_messages.fields_in(file, start, is_growing=True)
    notes.parsed[file] = stamp, fields, _heads(file, fields)
    return fields


def _key(own: Field) -> _Key:
    return own.kind, own.number, own.level, own.start > 0


def _inventory(fields: Sequence[Field]) -> set[tuple[Any, ...]]:
    return {_key(own)[:3] for own in fields}


class GribFeed:
    def __init__(
        self,
        session: Session,
        stamps: Mapping[str, Stamp],
        dim: str | None,
        skip: Collection[str],
        notes: Notes,
    ) -> None:
        grib_source.check_dim(dim)
        self._session, self._stamps, self._skip, self._notes = session, stamps, skip, notes
        self.problems, self._fields = dict[str, str](), dict[str, list[Field]]()
        self.empty: set[str] = set()
        self.ends = {file: stamp.size_bytes for file, stamp in stamps.items()}
        notes.parsed = {file: own for file, own in notes.parsed.items() if file in stamps}
        for name in sorted(stamps, key=series.natural):
            try:
                self._fields[name] = _fields_in(name, notes)
                if not self._fields[name]:
                    raise ValueError(f"{name} has no whole GRIB message yet")
            except (OSError, ValueError) as error:
                self.problems[name] = str(error)
        times = {(own.time, own.step) for fields in self._fields.values() for own in fields}
        starts, steps = ({pair[at] for pair in times} for at in (0, 1))
        self.dim = dim or ("step" if len(steps) > 1 else "time" if len(starts) > 1 else None)
        if len({"step": starts, "time": steps}.get(str(self.dim), ())) > 1:
            raise ValueError(
                "the files differ both in their forecasts and in their steps; put {cycle} in the "
                "pattern, or pass --dim valid_time"
            )

    def _by_time(self, files: Mapping[str, list[Field]]) -> dict[int, list[Field]]:
        """A field of a newer file replaces the same field of an older one."""
        found: dict[int, dict[_Key, list[Field]]] = {}
        for name in sorted(files, key=lambda name: self._stamps[name].modified_ns):
            for own in files[name]:
                if own.kind.name not in self._skip:
                    step = found.setdefault(getattr(own, self._dataset.dim), {})
                    twins = step.get(_key(own), [])
                    step[_key(own)] = [*(t for t in twins if t.place.file == name), own]
        return {at: [*itertools.chain(*step.values())] for at, step in found.items()}

    def records(self, dataset: records.Dataset) -> tuple[dict[int, Any], list[Record]]:
        self._dataset, stored = dataset, dict[int, Any]()
        self._arrays = dataset.contents.open(self._session)
        for span in dataset.labelled(dataset.dim):
            times = self._arrays[dataset.dim][span.start : span.stop].tolist()
            stored.update(zip(span, times, strict=True))
        self._steps = self._by_time(self._fields)
        self._times = sorted(at for step, at in stored.items() if step in dataset.written)
        return stored, [self._record(at, self._steps[at]) for at in sorted(self._steps)]

    def _source(self, fields: Sequence[Field]) -> list[Source]:
        named = grib_source.variables_of(fields, self._skip)
        # New variables come last, so that their levels do not take the names of stored ones.
        variables = dict(sorted(named.items(), key=lambda pair: pair[0] not in self._arrays))
        return [grib_source.source_of(POOL, variables, self._dataset.dim, self._arrays)]

    def _record(self, at: int, fields: Sequence[Field]) -> Record:
        places = {
            file: offset for file, offset, _ in sorted((f.place for f in fields), reverse=True)
        }
        return Record(at, self._dataset.dim, places, functools.partial(self._source, fields))

    def read_again(self, record: Record) -> Record | None:
        if all(Stamp.of(name) == self._stamps[name] for name in record.places):
            return record  # A message is never changed in place.
        steps = self._by_time({name: _fields_in(name, self._notes) for name in record.places})
        return self._record(record.time, steps[record.time]) if record.time in steps else None

    def _stored_fields(self) -> dict[str, int]:
        """How many fields each stored variable has in a step: one for each member and level."""
        variables = self._dataset.source.schema.variables
        grid = (variables[name].dims for name in ("latitude", "longitude") if name in variables)
        plane = {self._dataset.dim, *itertools.chain(*grid)}
        return {
            path: math.prod(n for dim, n in zip(v.dims, v.shape, strict=True) if dim not in plane)
            for path, v in variables.items()
            if "GRIB_stepType" in v.attrs
        }

    def doubt(self, record: Record, before: Record | None, later: Sequence[Record]) -> str | None:
        own, stored = self._steps[record.time], self._stored_fields()
        named = grib_source.variables_of(own, self._skip)
        for path in sorted(stored.keys() & (self._dataset.needed | named.keys())):
            if len(_inventory(named.get(path, []))) < stored[path]:
                return f"it lacks fields of {path!r}"
        # A forecast's first step lacks its sums, so only two steps tell which fields to expect.
        if named.keys() == stored.keys() and bisect.bisect_left(self._times, record.time) >= 2:
            return None
        after = _inventory(self._steps[later[0].time]) if later else set()
        has_gone_on = after >= _inventory(own) or (after and (stored or len(later) > 1))
        return None if has_gone_on else "more fields may come, until the next step has begun"
