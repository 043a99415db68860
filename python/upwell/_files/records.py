"""The single steps of files, and which of them a dataset holds already."""

import functools
import operator
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import Executor
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from upwell import _native
from upwell._blocks import BLOCK_BYTES, Box, boxes, grown, spool
from upwell._catalog import Contents
from upwell._files import appending, series
from upwell._files.labels import label_variables
from upwell._files.recoding import Share, unify
from upwell._files.source import Cells, Source, read_each
from upwell._fills import markers
from upwell._native import RangeSet
from upwell._runs import runs_along
from upwell._session import Session
from upwell._spec import equal_cells, stand_for
from upwell._steps import labelled_steps

MAX_BYTES_IN_MEMORY = 8 * BLOCK_BYTES  # Of one variable in one step. More waits in TMPDIR.
_BYTE_FILLS = {"int8": -127, "uint8": 255}  # netCDF fills with these, though it masks neither.

Flags = NDArray[np.bool_]


def moved(box: Box, axis: int, steps: int) -> Box:
    return (*box[:axis], slice(box[axis].start + steps, box[axis].stop + steps), *box[axis + 1 :])


def _read_from(read: Callable[[Box], Any], axis: int, start: int, box: Box) -> Any:
    return read(moved(box, axis, start) if start else box)


def steps_of(source: Source, dim: str, start: int, stop: int) -> Source:
    """Only the variables that lie along `dim`, and only those steps."""
    result = Source(source.file, replace(source.schema, variables={}))
    for path, own in source.schema.variables.items():
        if dim in own.dims:
            axis, (part,) = own.dims.index(dim), source.cells[path].parts
            shape = (*own.shape[:axis], stop - start, *own.shape[axis + 1 :])
            reader = functools.partial(_read_from, part.reader, axis, start * (not part.stacked))
            stored = part.stored and replace(part.stored, skipped_steps=start)
            result.schema.variables[path] = replace(own, shape=shape)
            result.cells[path] = Cells([part.but(reader=reader, stored=stored)])
    return result


def cut(source: Source, dim: str, start: int, stop: int) -> Source:
    """Those steps, and the variables that have none."""
    steps = steps_of(source, dim, start, stop)
    schema = replace(source.schema, variables=source.schema.variables | steps.schema.variables)
    return Source(source.file, schema, source.cells | steps.cells)


def length_of(file: Source, dim: str) -> int:
    lengths = {sizes[dim] for sizes in file.schema.sizes().values() if dim in sizes}
    if len(lengths) > 1:
        raise ValueError(f"the groups of {file.file} differ in the length of {dim!r}; use --skip")
    return max(lengths, default=0)


def _read_all(pool: Executor, share: Share) -> NDArray[Any]:
    shape, dtype = share.variable.shape, share.variable.dtype
    is_large = np.prod(shape) * dtype.itemsize > MAX_BYTES_IN_MEMORY
    whole = spool(shape, dtype) if is_large else np.empty(shape, dtype)
    unit = share.variable.source_chunks or [1] * len(shape)
    for box in boxes(shape, grown(unit, shape, dtype.itemsize, BLOCK_BYTES)):
        (whole[box],) = read_each(pool, [share.cells], [box])
    return whole


def cells_of(pool: Executor, source: Source, path: str) -> NDArray[Any]:
    return _read_all(pool, Share(source.schema.variables[path], source.cells[path]))


def hold(pool: Executor, source: Source, path: str) -> NDArray[Any]:
    """Reads a variable once, and makes the source give those cells from now on."""
    cells, (part,) = cells_of(pool, source, path), source.cells[path].parts
    source.cells[path] = Cells([part.but(reader=cells.__getitem__, held=True, stacked=False)])
    return cells


def has_values(source: Source, path: str, cells: NDArray[Any]) -> Flags:
    """False for each cell that would read the same if nobody had written it."""
    if cells.dtype.kind in "SU":
        known = cells != cells.dtype.type()
        is_padded = cells.dtype == "S1" and cells.ndim > 1
        return np.broadcast_to(known.any(-1, keepdims=True), cells.shape) if is_padded else known
    known, default = np.asarray(cells == cells), source.cells[path].parts[0].default_fill
    attrs = source.schema.variables[path].attrs
    if "_FillValue" not in attrs:
        default = _BYTE_FILLS.get(cells.dtype.name, default)
    for marker in [*markers(attrs, cells.dtype), default]:
        if marker is not None:
            known &= cells != marker
    return known


@dataclass
class Dataset:
    """One run as the cluster held it at some moment."""

    contents: Contents
    dim: str
    infos: Mapping[str, _native.ArrayInfo]
    source: Source
    run: _native.GroupSteps | None  # None until it has arrays along `dim`.

    @classmethod
    def of(cls, session: Session, contents: Contents, dim: str) -> "Dataset":
        infos = appending.infos_by_path(contents)
        source = appending.as_source(session, contents.name, infos)
        run = next(iter(runs_along(contents, dim).values()), None)
        return cls(contents, dim, infos, source, run)

    @functools.cached_property
    def published(self) -> RangeSet:
        return RangeSet.of(self.run.published if self.run else [])

    @functools.cached_property
    def dropped(self) -> RangeSet:
        return RangeSet.of(self.run.dropped if self.run else [])

    @functools.cached_property
    def needed(self) -> set[str]:
        """The variables that an append must bring."""
        ids = {info.id for info in self.run.arrays if not info.late} if self.run else ()
        return {path for path, info in self.infos.items() if info.id in ids}

    @functools.cached_property
    def written(self) -> RangeSet:
        """The steps in which all of those have cells."""
        infos = (self.infos[path] for path in self.needed)
        steps = [_native.written_steps(info) for info in infos if info.spec.order == self.dim]
        return functools.reduce(operator.and_, steps) if steps else RangeSet()

    def step(self, index: int) -> Source:
        return cut(self.source, self.dim, index, index + 1)

    def labelled(self, clock: str) -> list[range]:
        """The steps in which that variable may have a time."""
        info = self.infos.get(clock)
        return labelled_steps(info).spans if info and info.spec.order == self.dim else []

    def values_beside(
        self, pool: Executor, stored: Source, file: Source, path: str
    ) -> tuple[Flags, Flags]:
        """Which of the file's cells are the `stored` ones, however coded, and which have values."""
        shares = unify(pool, [stored, file], path, None)
        old, new = (_read_all(pool, share) for share in shares)
        if old.shape != new.shape:
            raise ValueError(f"{path!r} has another shape in {file.file} than in {stored.file}")
        spec = self.infos[path].spec
        same = stand_for(spec, old, new) if new.dtype == spec.dtype else equal_cells(old, new)
        coded = Source(file.file, replace(file.schema, variables={path: shares[1].variable}))
        coded.cells[path] = shares[1].cells
        return same, has_values(coded, path, new)


def _timed_spans(
    pool: Executor, source: Source, dim: str, clock: str, spans: Iterable[range]
) -> list[range]:
    found: list[range] = []
    for span in spans:
        steps = steps_of(source, dim, span.start, span.stop)
        known = has_values(steps, clock, cells_of(pool, steps, clock))
        flags = known.any(tuple(range(1, known.ndim)))
        edges = span.start + np.flatnonzero(np.diff(flags, prepend=False, append=False))
        found += map(range, edges[::2].tolist(), edges[1::2].tolist())
    return found


def clock_of(pool: Executor, files: Sequence[Source], dim: str) -> str:
    """The variable that dates their steps. Of several, a forecast's valid time varies most."""

    def variety(path: str) -> int:
        shared = (file for file in files if path in file.cells)
        return len({row.tobytes() for file in shared for row in cells_of(pool, file, path)})

    if not (paths := series.ordering_variables(files[0], dim)):
        raise ValueError(f"{files[0].file} has no times along {dim!r} to tell its steps apart")
    return max(paths, key=variety) if len(paths) > 1 else paths[0]


def times_of(
    pool: Executor, dataset: Dataset, files: Sequence[Source], clock: str
) -> list[dict[int, Any]]:
    """For the dataset and then each file, the time of each step that has one. All of them can be
    compared with each other."""
    dim, sources = dataset.dim, [dataset.source, *files]
    for file in files:
        if clock not in file.cells:
            raise ValueError(f"{file.file} lacks {clock!r}, which dates the steps")
    given = [dataset.labelled(clock), *([range(length_of(file, dim))] for file in files)]
    spans = [
        (number, span)
        for number, (source, own) in enumerate(zip(sources, given, strict=True))
        for span in _timed_spans(pool, source, dim, clock, own)
    ]
    parts = [cut(sources[number], dim, span.start, span.stop) for number, span in spans]
    labels = series.labels_in(pool, parts, clock, dim) if parts else []
    times: list[dict[int, Any]] = [{} for _ in sources]
    for (number, span), own in zip(spans, labels, strict=True):
        if len(own) != len(span):
            raise ValueError(f"some of {clock!r} in {sources[number].file} are no valid times")
        times[number].update(zip(span, own, strict=True))
    return times


def _count_stored(
    pool: Executor, dataset: Dataset, file: Source, steps: Sequence[int | None]
) -> int:
    """How many steps the file begins with that are published. `steps` has their indices there."""
    dim, labels = dataset.dim, label_variables(file.schema)
    for index, step in enumerate(steps):
        if step is None:
            return index
        own, stored = steps_of(file, dim, index, index + 1), dataset.step(step)
        for path in own.cells.keys() & stored.cells.keys() - labels:
            is_kept = step not in RangeSet.of(dataset.infos[path].dropped)
            if is_kept and not dataset.values_beside(pool, stored, own, path)[0].all():
                raise ValueError(
                    f"{file.file} and {stored.file} overlap in time, and {path!r} differs at step "
                    f"{step}; leave the file out, or unpublish that step to take it again"
                )
    return len(steps)


def without_stored(
    pool: Executor, session: Session, contents: Contents, files: list[Source], dim: str | None
) -> list[Source]:
    """Takes from each file that has grown the steps that are published. If nothing else is left,
    the files stay as they are, and the append refuses them as a repeat."""
    dim = dim or contents.steps_dim()
    if contents.lone or dim is None or not all(file.schema.has(dim) for file in files):
        return files
    dataset = Dataset.of(session, contents, dim)
    try:
        stored, *given = times_of(pool, dataset, files, clock_of(pool, files, dim))
    except ValueError:  # Then they are judged whole, by the rules of a series.
        return files
    published = {time: step for step, time in stored.items() if step in dataset.published}
    repeats = len(published) < sum(step in dataset.published for step in stored)
    if repeats or all(time in published for own in given for time in own.values()):
        return files
    left = []
    for file, times in zip(files, given, strict=True):
        steps = [published.get(times.get(index)) for index in range(length_of(file, dim))]
        if (count := _count_stored(pool, dataset, file, steps)) < len(steps) or not steps:
            left.append(cut(file, dim, count, len(steps)) if count else file)
    return left
