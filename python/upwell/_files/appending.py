"""Adds files to a stored dataset, as if they had been imported together with its own."""

import contextlib
import functools
import itertools
import operator
import uuid
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from concurrent.futures import Executor
from dataclasses import dataclass, replace
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

from upwell import _attributes, _native
from upwell._agreement import Difference, Offer, Surroundings, compare
from upwell._array import Array
from upwell._blocks import BLOCK_BYTES, Box, boxes, grown, in_order, spool
from upwell._catalog import HOLDS_KEY, Contents, join, parent_of
from upwell._cells.coding import Coding
from upwell._cells.ranges import is_physical
from upwell._commit import Draft, check_write_size, commit
from upwell._exact_times import misread, note_floats
from upwell._files import narrowing, netcdf_source, overwrites, ranks, series
from upwell._files.instants import rough_steps, singles_of
from upwell._files.labels import grid_variables
from upwell._files.packing import FACTORS
from upwell._files.recoding import Share, as_read, coding, counted_with, encoded_as
from upwell._files.source import Cells, Part, Source
from upwell._files.widening import Widening
from upwell._fills import cf_attrs, has_time_units, markers
from upwell._growing import append_to_all, declare_steps, runs_holding
from upwell._native import RangeSet
from upwell._runs import runs_along
from upwell._schema import GroupSchema, Schema, Variable, array_specs
from upwell._session import Session
from upwell._spec import dims_of, shape_of
from upwell._staging import Staging
from upwell._steps import all_steps, withdrawn_steps
from upwell._views.clocks import Clock, Singles
from upwell.errors import ShapeChanged, Unavailable

if TYPE_CHECKING:
    from upwell._xarray.validity import Validity

# Each attempt is lost to another client's append.
MAX_ATTEMPTS = 20

_REMEDY = "import it apart, or use --skip {} if what is stored holds for it too"
_NOTES = (
    "text",
    "enum",
    "deflate",
    "latin1",
    "unpacked",
    "rough",
    "exact",
    "inherited",
    "from_zarr",
)


class Overtaken(Exception):
    """The dataset has changed since the append was planned."""


def infos_by_path(contents: Contents) -> dict[str, _native.ArrayInfo]:
    return {
        "" if contents.lone else join(at, name): info
        for at, group in contents.walk()
        for name, info in group.ordered_arrays().items()
    }


def _facts(info: _native.ArrayInfo) -> tuple[Any, ...]:
    return info.id, info.spec.shape, info.spec.attributes, info.restarts, withdrawn_steps(info)


def _as_source(session: Session, name: str, infos: dict[str, _native.ArrayInfo]) -> Source:
    source = Source(f"the dataset {name!r}")
    for path, info in infos.items():
        spec, array = info.spec, Array(session, session.open_array(info.id))
        notes = {k: n for k in _NOTES if (n := _attributes.note(spec.attributes, k)) is not None}
        dims, attrs = _attributes.note(spec.attributes, "dims", dims_of(spec)), cf_attrs(spec)
        source.schema.variables[path] = Variable(
            shape_of(spec), array.dtype, tuple(dims), attrs, array.fill_value, notes=notes
        )
        was_netcdf = "deflate" in notes
        fill = netcdf_source.default_fill(array.dtype, attrs) if was_netcdf else None
        part = Part(array.__getitem__, source.file, path, default_fill=fill, in_cluster=True)
        source.cells[path] = Cells([part])
    return source


def _copy_block(cells: Cells, array: Array, box: Box) -> None:
    array._copy_in(box, cells.read(box))


def _copy_cells(pool: Executor, window: int, share: Share, array: Array) -> None:
    shape = share.variable.shape
    blocks = boxes(shape, grown(array.chunks, shape, array.dtype.itemsize, BLOCK_BYTES))
    tasks = ((share.cells.within(box), array, box) for box in blocks)
    for _ in in_order(pool, _copy_block, tasks, window):
        pass


def _copy_settings(old: _native.ArraySpec, new: _native.ArraySpec) -> None:
    new.codec = old.codec
    if dims_of(old) == dims_of(new):
        new.chunks, new.order, new.partition = old.chunks, old.order, old.partition
    # Rounding would change values that were unpacked or converted.
    if all(old.attributes.get(key) == new.attributes.get(key) for key in (*FACTORS, "units")):
        new.keep_bits = old.keep_bits


def _copy_layouts(old: _native.ArrayInfo, copy: Array) -> None:
    for layout in old.layouts:
        lengths = zip(old.spec.dims, layout.chunks, strict=True)
        copy.add_layout({dim: n for dim, n in lengths if dim in copy.dims}, wait=False)


def _in_any(sets: Iterable[RangeSet], length: int) -> list[range]:
    return (functools.reduce(operator.or_, sets) & RangeSet(0, length)).spans


def _copy_steps(models: Sequence[_native.ArrayInfo], copy: Array, draft: Draft) -> None:
    """Gives each step of `copy` the state that it has in the furthest of the `models`, so that
    their run stays as it is. The cluster passes its window on."""
    new, edits = copy._native.info(), draft.edits
    length = new.spec.shape[new.order_dim]
    for run in functools.reduce(operator.and_, map(withdrawn_steps, models)).spans:
        if len(models) == 1:
            edits.unpublish_like(new.id, run.start, models[0])
        else:  # One of them may have begun the step again, and the write below would empty it.
            edits.unpublish(new.id, run.start, True)
        edits.take(new.id, run.stop, length, False)
    for run in _in_any((RangeSet.of(info.published) for info in models), length):
        edits.publish(new.id, run.start, run.stop - run.start)
    rewritten = (withdrawn_steps(info) - _native.undone_steps(info) for info in models)
    for run in _in_any(rewritten, length):  # Only a write marks them.
        box = [slice(0, 1)] * len(new.spec.shape)
        box[new.order_dim] = slice(run.start, run.stop)
        draft.write(new, tuple(box), copy[tuple(box)])


def _leaders(run: _native.GroupSteps, labels: Collection[int]) -> list[_native.ArrayInfo]:
    ordered = [info for info in run.arrays if info.spec.order == run.dim]
    return [info for info in ordered if not info.late and info.id not in labels] or ordered


def _leaders_beside(contents: Contents, path: str, dim: str) -> list[_native.ArrayInfo]:
    """Those of the run that an array joins when it gains `dim`: the nearest above it, or all."""
    runs, group = runs_along(contents, dim), parent_of(path)
    while group and group not in runs:
        group = parent_of(group)
    joined = [runs[group]] if group in runs else [*runs.values()]
    return [info for run in joined for info in _leaders(run, run.labels)]


def _cut(source: Source, paths: Collection[str]) -> Source:
    variables = {path: v for path, v in source.schema.variables.items() if path in paths}
    cells = {path: source.cells[path] for path in variables}
    return replace(source, schema=replace(source.schema, variables=variables), cells=cells)


def _read_spans(cells: Cells, spans: Sequence[range], box: Box) -> NDArray[Any]:
    """As if the steps of `spans` were all that it has."""
    blocks = [cells.read((slice(own.start, own.stop), *box[1:])) for own in spans or [range(0)]]
    return np.concatenate(blocks)[box[0]]


def _standing(stored: Source, contents: Contents, dim: str) -> Source:
    """Each variable, without the steps that an append may take, and without its dropped ones."""
    ends = {at: run.next_step for at, run in runs_along(contents, dim).items()}
    variables = dict(stored.schema.variables)
    for path, own in variables.items():
        if (end := ends.get(parent_of(path))) is not None:
            sizes = zip(own.dims, own.shape, strict=True)
            shape = tuple(min(n, end) if name == dim else n for name, n in sizes)
            variables[path] = replace(own, shape=shape)
    cells, infos = dict(stored.cells), infos_by_path(contents)
    for path, own in variables.items():
        if infos[path].dropped and own.dims[0] == infos[path].spec.order == dim:
            kept = (RangeSet(0, own.shape[0]) & _native.kept_steps(infos[path])).spans
            variables[path] = replace(own, shape=(sum(map(len, kept)), *own.shape[1:]))
            read = functools.partial(_read_spans, cells[path], kept)
            cells[path] = Cells([cells[path].parts[0].but(reader=read)])
    return replace(stored, schema=replace(stored.schema, variables=variables), cells=cells)


def along(variable: Variable, axis: int, parts: Sequence[Part]) -> Share:
    """The steps that `parts` hold, counted from zero."""
    start = parts[0].start
    moved = [replace(part, start=part.start - start, stop=part.stop - start) for part in parts]
    shape = (*variable.shape[:axis], moved[-1].stop, *variable.shape[axis + 1 :])
    return Share(replace(variable, shape=shape), Cells(moved, axis))


@dataclass
class Append:
    """The pool gets `window` tasks at once. `check_files` raises if they have changed
    since they were scanned, and `done` is told the size of each block that has been read."""

    session: Session
    name: str
    pool: Executor
    window: int
    check_files: Callable[[], None]
    done: Callable[[int], Any] = lambda _: None

    def run(self, files: Sequence[Source], dim: str | None, sort: bool) -> None:
        """Adds all steps in one commit, or none."""
        for _ in range(MAX_ATTEMPTS):
            self._version = _native.log_place(self.session.client).version
            self._compared: set[str] = set()  # The arrays whose cells the plan has gone by.
            self._around = Surroundings(self.session, Contents.fetch(self.session, self.name))
            ranks.check_one_rank(files, _attributes.decode(self._around.contents.attributes))
            self._infos = infos_by_path(self._around.contents)
            self._stored = _as_source(self.session, self.name, self._infos)
            self._recoded: dict[str, Share] = {}
            self._converted: set[str] = set()  # Those whose new cells are all valid, or marked.
            with contextlib.suppress(Overtaken, ShapeChanged):
                return self._attempt(files, dim, sort)
        raise Unavailable(f"other clients kept changing {self.name!r}; try again")

    def _planned_on(self) -> dict[str, _native.ArrayInfo]:
        """By their whole names, since some may stand in the groups above."""
        compared = {name: self._around.arrays[name] for name in self._compared}
        return compared | {info.spec.name: info for info in self._infos.values()}

    def _check_unchanged(self) -> Contents:
        now = Surroundings(self.session, Contents.fetch(self.session, self.name))
        planned = self._planned_on()
        if any(
            n not in now.arrays or _facts(now.arrays[n]) != _facts(i) for n, i in planned.items()
        ):
            raise Overtaken
        ids = [planned[name].id for name in self._compared]
        if any(_native.written_since(self.session.client, self._version, ids, None).values()):
            raise Overtaken
        return now.contents

    def _filled(self, share: Share) -> NDArray[Any]:
        cells = spool(share.variable.shape, share.variable.dtype)
        blocks = list(share.cells.blocks(cells.shape))
        tasks = ((share.cells.within(box), box) for box in blocks)
        read = in_order(self.pool, Cells.read, tasks, self.window)
        for box, block in zip(blocks, read, strict=True):
            cells[box] = block
            self.done(block.size * cells.itemsize)
        return cells

    def _in_stored_encoding(self, files: Sequence[Source], path: str, dim: str) -> Share | None:
        """The files' steps as the stored array would hold them, if it can hold them at all."""
        own = self._stored.schema.variables[path]
        if own.dtype.kind not in "iuf" or dim not in own.dims:
            return None
        like = replace(own, attrs=coding(self._stored, path))
        fill, shares = self._stored.cells[path].parts[0].default_fill, []
        for file in (series.with_dim(file, path, dim) for file in files):
            given = replace(file.schema.variables[path], attrs=coding(file, path))
            shares.append(
                encoded_as(as_read(Share(given, file.cells[path]), files, path), like, fill)
            )
        return Share(*series.end_to_end(shares, path, dim))

    def _steps(
        self, files: Sequence[Source], joined: Source, path: str, dim: str
    ) -> NDArray[Any] | None:
        """The new cells of one array. Notes in `_recoded` if the stored ones must give way."""
        cells = joined.cells[path]
        if cells.axis is not None and (cells.parts[0].recoded or cells.parts[0].stacked):
            with contextlib.suppress(ValueError):  # It does not hold them exactly.
                if share := self._in_stored_encoding(files, path, dim):
                    steps = self._filled(share)
                    if not self._would_round(files, share, path, steps):
                        self._converted.add(path)
                        return steps
        return self._in_joined_encoding(joined, path)

    def _would_round(
        self, files: Sequence[Source], share: Share, path: str, steps: NDArray[Any]
    ) -> bool:
        """A float32 may hold an exact time, and yet stands for a rounder one."""
        own = share.variable
        is_label = own.dims == (path.rpartition("/")[2],) and has_time_units(own.attrs)
        if not (is_label and own.dtype == np.float32 and (clock := Clock.of(own.attrs, own.dtype))):
            return False
        exact = steps[~rough_steps(files, share.cells.parts, path)]
        return bool(misread(clock, exact, markers(own.attrs, own.dtype)).size)

    def _in_joined_encoding(self, joined: Source, path: str) -> NDArray[Any] | None:
        variable, cells = joined.schema.variables[path], joined.cells[path]
        head, *tail = cells.parts
        if cells.axis is None:
            if head.recoded:
                self._recoded[path] = Share(variable, cells)
            return None
        if head.recoded or head.stacked:
            self._recoded[path] = along(variable, cells.axis, [head])
        return self._filled(along(variable, cells.axis, tail))

    def _all_steps(self, files: Sequence[Source], joined: Source, dim: str) -> dict[str, Any]:
        """A time and its bounds give way together, or not at all."""
        steps = {path: self._steps(files, joined, path, dim) for path in joined.cells}
        for path in [path for path, share in self._recoded.items() if share.cells.parts[0].recoded]:
            for other in counted_with(self._stored, path) - self._recoded.keys():
                if other not in steps:
                    raise ValueError(f"{path!r} must be converted, but the files lack {other!r}")
                steps[other] = self._in_joined_encoding(joined, other)
        return steps

    def _check_copies(
        self, widenings: Mapping[str, Widening], copies: Mapping[str, Array], key: int
    ) -> None:
        """The old arrays have the watch `key`."""
        infos = self._infos | {path: copy._native.info() for path, copy in copies.items()}
        copied = _as_source(self.session, self.name, infos)
        for path, own in widenings.items():
            if problem := own.difference(copied):
                probe = _native.Transaction()  # It fails if the old one was written meanwhile.
                probe.expect_unwritten(self._infos[path].id, key)
                self.session.writer().commit(probe)
                raise ValueError(problem)

    def _recode(self, dim: str, steps: Mapping[str, Any]) -> None:
        """Replaces arrays by others with the same values, in one commit. They will get `steps`."""
        old, key = {path: self._infos[path] for path in self._recoded}, uuid.uuid4().int >> 64 | 1
        for path, info in old.items():
            if info.dropped or not path:
                raise ValueError(
                    f"{path or self.name!r} is stored with a type or packing that cannot hold the "
                    "new values exactly; import the old and new files together, with --replace"
                )
        # From here on, any write or edit makes the swap fail, instead of being lost.
        watch = _native.Transaction()
        for info in old.values():
            watch.watch(info.id, key)
        self.session.writer().commit(watch)
        watched = infos_by_path(self._check_unchanged())
        for path, info in old.items():
            if watched[path].dropped or watched[path].spec.attributes != info.spec.attributes:
                raise Overtaken
        widenings = {
            path: Widening(self.pool, self.window, self._stored, path, share)
            for path, share in self._recoded.items()
        }
        variables = {path: own.variable(steps.get(path)) for path, own in widenings.items()}
        groups = {path.rpartition("/")[0]: GroupSchema({}) for path in variables}
        specs = array_specs(Schema(groups, variables, [dim]), None, None)
        for path, spec in specs.items():
            _copy_settings(old[path].spec, spec)
        staging = Staging(self.session, self.name, replace=True, remedy="")

        tries = itertools.count()

        def swap(draft: Draft) -> None:
            if next(tries):
                raise Overtaken
            for leader in {i.id: i for own in joining.values() for i in own}.values():
                draft.expect_labels(leader)
            for path, info in old.items():
                draft.edits.expect_unwritten(info.id, key)
                draft.edits.remove(info.spec.name)
                new = arrays[path]._native.info()
                if dims_of(info.spec) and info.spec.order == new.spec.order:
                    written = _native.written_steps(watched[path])
                    for run in (all_steps(watched[path]) - written).spans:
                        draft.edits.take(new.id, run.start, run.stop, True)
                    _copy_steps([watched[path]], arrays[path], draft)
                elif leaders := joining.get(path):
                    _copy_steps(leaders, arrays[path], draft)
                elif any(own.published for own in watched.values()):  # They become the first step.
                    draft.edits.publish(new.id, 0, new.spec.shape[new.order_dim])
            if any(info.source for info in old.values()):
                draft.edits.set_attributes(0, self.name, overwrites.ATTACHED_NOTE, [])

        with staging.attempt(resumable=False):
            staging.create({path: {HOLDS_KEY + dim: "true"} for path in groups}, specs)
            for path, array in (arrays := staging.arrays(specs)).items():
                _copy_cells(self.pool, self.window, self._recoded[path], array)
            self._check_copies(widenings, arrays, key)
            contents = self._check_unchanged()  # A new layout ends no watch.
            latest = infos_by_path(contents)
            joining = {
                path: _leaders_beside(contents, path, dim)
                for path, spec in specs.items()
                if dim == spec.order != old[path].spec.order
            }
            for path, array in arrays.items():
                _copy_layouts(latest[path], array)
            staging.merge(specs, swap, publish=False)
        now = infos_by_path(Contents.fetch(self.session, self.name))
        self._compared -= {info.spec.name for info in old.values()}
        self._infos |= {
            path: now[path] for path in specs if now[path].spec.shape == specs[path].shape
        }

    def _range_guard(
        self, files: Sequence[Source], path: str, steps: Any, watch: int | None = None
    ) -> "Validity | None":
        """It makes the array's valid range take in the new cells, if they need that."""
        info = self._infos[path]
        own = Coding(np.dtype(info.spec.dtype), cf_attrs(info.spec))
        if not (own.masking_limits and own.outside(steps).any()):
            return None
        from upwell._xarray.validity import Validity  # It brings in xarray, which is slow to load.

        array = Array(self.session, self.session.open_array(info.id))
        given = next(f.schema.variables[path] for f in files if path in f.cells)
        # Releases before 0.8.0 left limits in physical units on the floats that they had unpacked.
        is_idle = all(
            is_physical(given.attrs, key, given.dtype) and np.array_equal(given.attrs[key], limit)
            for key, limit in own.masking_limits.items()
        )
        is_spared = is_idle or path in self._stored.grid
        return Validity(
            array, info, own.with_limits({}), steps, None, is_spared=is_spared, watch=watch
        )

    def _differs(
        self, info: _native.ArrayInfo, files: Sequence[Source], path: str, _: Box
    ) -> Difference | None:
        is_own = path in self._infos
        stored = self._stored if is_own else _as_source(self.session, info.spec.name, {path: info})
        other = series.first_to_differ(self.pool, [stored, *files], path)
        if other and narrowing.is_narrowed(info.spec):
            array = Array(self.session, self.session.open_array(info.id))
            holds = functools.partial(narrowing.holds, self.pool, self.window, array)
            other = next((file for file in files if not holds(file, path)), None)
        return Difference(other.file) if other else None

    def _compare(self, stored: Source, family: Sequence[Source], dim: str) -> set[str]:
        """Returns the labels that all of them have in common, and the rounded arrays that stand
        for the files' values. Whatever else differs is joined."""
        first, offers, rounded = family[0], {}, set()
        labels = grid_variables(first.schema)
        for path, variable in first.schema.variables.items():
            group, _, name = (path or next(iter(self._around.own("")))).rpartition("/")
            if path in stored.schema.variables:
                if any(dim in file.schema.variables[path].dims for file in (stored, *family)):
                    continue
                self._compared.add((own := self._infos[path]).spec.name)
                if narrowing.is_narrowed(own.spec) and not self._differs(own, family, path, ()):
                    rounded.add(path)
                if series.may_gain_dim(stored, path, dim):
                    continue
            # Each file has its own width for text.
            dims = variable.dims[:-1] if variable.dtype == "S1" else variable.dims
            sizes = {d: n for d, n in zip(dims, variable.shape, strict=False) if d}
            offer = Offer(group, name, sizes, path in labels, {dim: None})
            if info := self._around.find(group, name):
                self._compared.add(info.spec.name)
                offer = replace(offer, differs=functools.partial(self._differs, info, family, path))
            offers[offer] = path
        verdict = compare(self._around, list(offers), beside="join", remedy=_REMEDY)
        return rounded | {offers[offer] for offer in verdict.agreed}

    def _attempt(self, files: Sequence[Source], dim: str | None, sort: bool) -> None:
        steps: dict[str, NDArray[Any]] = {}
        kept: set[str] = set()
        floats: dict[str, tuple[Singles | None, NDArray[np.bool_]]] = {}
        named = dim or files[0].schema.only_unlimited()
        for given in series.families(files):
            paths = given[0].cells.keys() & self._stored.cells.keys()
            family = given if paths == given[0].cells.keys() else [_cut(f, paths) for f in given]
            variables = {p: self._stored.schema.variables[p] for p in family[0].cells}
            stored = replace(self._stored, schema=replace(family[0].schema, variables=variables))
            dim = dim or series.series_dim(self.pool, [stored, *family])
            agreed = self._compare(stored, given, dim)
            standing = _standing(stored, self._around.contents, dim)
            family, joined = series.extend(self.pool, stored, standing, family, dim, sort, agreed)
            for path, cells in self._all_steps(family, joined, dim).items():
                if cells is None:
                    kept.add(path)
                elif (known := steps.setdefault(path, cells)) is not cells:
                    kept |= {path} if known.tobytes() != cells.tobytes() else set()
                if path in kept and path in steps:
                    raise ValueError(f"files of different variables differ in {path!r}")
                if cells is not None and cells.ndim == 1 and path.rpartition("/")[2] == dim:
                    singles = tuple({one for f in family for one in singles_of(f, path) or ()})
                    are_rough = rough_steps(family, joined.cells[path].parts[1:], path)
                    floats[path] = singles or None, are_rough
        runs = runs_along(self._around.contents, str(dim))
        held = {
            runs[group].name
            for file in files
            for group in {*map(parent_of, file.cells)} & runs.keys()
        }
        growing = {
            i.id for run in runs.values() if run.name in held for i in run.arrays if not i.late
        }
        if lacking := {p for p, info in self._infos.items() if info.id in growing} - steps.keys():
            raise ValueError(f"the files lack {sorted(lacking)}, which {self._stored.file} has")
        check_write_size(sum(cells.nbytes for cells in steps.values()), "append fewer files")
        self.check_files()
        if self._recoded:
            self._recode(str(dim), steps)

        # Each file may count its steps from zero, or not at all, and NEMO's times are all zero.
        # `series.extend` has judged such files by their other times.
        indexes = {p: cells for p, cells in steps.items() if p.rpartition("/")[2] == dim}
        are_labelled = bool(indexes) and all(
            cells.dtype.kind in "SU"
            or (cells.any() and has_time_units(self._stored.schema.variables[p].attrs))
            for p, cells in indexes.items()
        )
        may_repeat = not (sort and are_labelled)

        converted = self._converted - self._recoded.keys()
        self._guards = {path: self._range_guard(files, path, steps[path]) for path in converted}

        def grow(draft: Draft) -> None:
            now = self._check_unchanged()
            for info in self._planned_on().values():
                draft.expect_labels(info)
            for path, info in infos_by_path(now).items():
                if path in floats:
                    note_floats(self.session, draft.edits, info, steps[path], *floats[path])
                    draft.judged_times.add(info.id)
            values = {path or next(iter(now.arrays)): cells for path, cells in steps.items()}
            runs = runs_holding(now, str(dim), values)
            append_to_all(self.session, draft, now, runs, values, may_repeat)
            if named == dim:
                declare_steps(draft, now, str(dim), values)

        self._commit(steps, grow)

    def _widen_ranges(self, draft: Draft) -> None:
        """Before any other edit of those arrays, which would end the watches on them."""
        for path, validity in self._guards.items():
            if validity:
                self._check_unchanged()
                validity.guard(draft, self._infos[path])

    def _commit(self, steps: Mapping[str, Any], grow: Callable[[Draft], None]) -> None:
        def build(draft: Draft) -> None:
            self._widen_ranges(draft)
            grow(draft)

        commit(self.session, build)
