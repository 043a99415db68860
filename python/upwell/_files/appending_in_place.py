"""Adds files to an attached dataset. Their steps stay where they are."""

import itertools
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

from upwell import _native
from upwell._blocks import Box, in_order
from upwell._cells import limits
from upwell._commit import Draft, Promised, commit
from upwell._files import appending, following, in_place, overwrites, series
from upwell._files.labels import label_variables
from upwell._files.recoding import Share, count_alike
from upwell._files.remote import attached_files
from upwell._files.source import Cells, Source
from upwell._schema import Variable
from upwell.errors import DataLoss

if TYPE_CHECKING:
    from upwell._xarray.validity import Validity


class _Steps(Promised):
    """Stands for the cells of `share`."""

    nbytes = 0

    def __init__(self, share: Share) -> None:
        super().__init__(share.variable.shape)
        self.share = share

    def tobytes(self) -> bytes:
        return self.share.cells.digest(self.shape).encode()


def _telling_cells(share: Share, box: Box) -> tuple[NDArray[Any], NDArray[Any]]:
    """Those nearest to each end of its valid range: within it, and outside."""
    own = replace(share.coding, dtype=share.variable.dtype.newbyteorder("="))
    cells = share.cells.read(box).astype(own.dtype, copy=False)
    return limits.valid_ends(own, cells), limits.nearest_outside(own, cells)


def _is_coded_alike(stored: Variable, joined: Variable) -> bool:
    return stored.dtype == joined.dtype and repr(stored.attrs) == repr(joined.attrs)


@dataclass
class AppendInPlace(appending.Append):
    finished: bool = False  # Whether the user says that no store is being appended to.

    def _is_written_again(self, dim: str, start: int) -> bool:
        """Whether the last store, which begins there, has changed after all its steps were
        withdrawn. It is then as good as a new one."""
        labels = _native.labels_of(self._around.contents.listing(), dim)
        infos = [
            info
            for info in self._infos.values()
            if info.source and info.spec.order == dim and info.id not in labels
        ]
        runs = _native.GroupSteps.along(self._around.contents.listing(), dim).runs
        if not self.finished or any(run.next_step > start for run in runs):
            return False
        try:
            for info in infos:
                self.session.writer().prepare_source(info.id, info.order_dim, [])
        except DataLoss:
            return True
        return False

    def _attempt(self, files: Sequence[Source], dim: str | None, sort: bool) -> None:
        last = following.last_stores(self.session, self._infos)
        stores = [file for file in files if file.file in last and file.is_store]
        stores = [store for store in stores if not self._is_written_again(*last[store.file])]
        new = [file for file in files if not any(file is store for store in stores)]
        if not self.finished:
            in_place.check_ended(self.session, new)
        for store in stores:
            is_untouched = overwrites.expect_untouched(self.session, self.name, Draft(0))
            gained = following.new_steps(
                self.pool, self._stored, self._infos, store, last[store.file], is_untouched
            )
            # Preparing no parts compares the old files, as preparing the new steps does later.
            growing = gained[0].cells.keys() - label_variables(store.schema) if gained else set()
            for path, info in self._infos.items():
                if info.source and path not in growing:
                    self.session.writer().prepare_source(info.id, info.source.axis, [])
            if gained:
                if not self.finished:
                    following.check_written(self.pool, self.window, store, *gained)
                new.append(gained[0])
                dim, sort = gained[1], sort and len(files) > len(stores)
        if new:
            super()._attempt(new, dim, sort)

    def _as_they_lie(self, files: Sequence[Source], path: str, dim: str) -> Share | None:
        """The files' steps, if only their limits differ from those of the stored array."""
        stored, *given = (
            Share(f.schema.variables[path], f.cells[path]) for f in (self._stored, *files)
        )
        dims = {share.variable.dims for share in given} | {stored.variable.dims}
        if len(dims) > 1 or dim not in dims.pop() or not count_alike([stored, *given]):
            return None
        share = Share(*series.end_to_end(given, path, dim))
        return share if in_place.is_attachable(path, share.variable, share.cells, False) else None

    def _own_watch(self) -> int | None:
        """That of an untouched dataset, which another would make count as written to."""
        key = overwrites.watch_key(self.name, listing := self.session.list(self.name))
        return key if overwrites.expect_unwritten(self.session, listing, key, Draft(0)) else None

    def _range_guard(
        self, files: Sequence[Source], path: str, steps: Any, watch: int | None = None
    ) -> "Validity | None":
        """Attached cells stay as they are, so the array's range must also mask what theirs do."""
        if not isinstance(steps, _Steps):
            return super()._range_guard(files, path, steps, self._own_watch())
        shares = [Share(f.schema.variables[path], f.cells[path]) for f in files if path in f.cells]
        tasks = ((own, box) for own in shares for box in Cells.blocks(own.variable.shape))
        stored = Share(self._stored.schema.variables[path], self._stored.cells[path]).coding
        found = [(np.empty(0, stored.dtype),) * 2]
        found += in_order(self.pool, _telling_cells, tasks, self.window)
        valid, outside = map(np.concatenate, zip(*found, strict=True))
        wider = limits.widened(stored, stored.with_limits({}), valid)
        if not (masked := stored.with_limits(stored.limits | wider).missing(outside)).all():
            obstacle = f"has the cell {outside[~masked][0]}, which only its own valid range masks"
            raise in_place.refusal(shares[0].file, path, obstacle)
        return super()._range_guard(files, path, valid, self._own_watch())

    def _steps(self, files: Sequence[Source], joined: Source, path: str, dim: str) -> Any:
        variable, cells = joined.schema.variables[path], joined.cells[path]
        head, *tail = cells.parts
        is_label = path in label_variables(self._stored.schema)
        if cells.axis is None or path.rpartition("/")[2] == dim:
            return super()._steps(files, joined, path, dim)
        if head.recoded and not is_label and (own := self._as_they_lie(files, path, dim)):
            self._converted.add(path)
            return _Steps(own)
        share = appending.along(variable, cells.axis, tail)
        if head.stacked:
            obstacle = f"differs from that of {self._stored.file}, where it lacks {dim!r}"
        elif head.recoded and not _is_coded_alike(self._stored.schema.variables[path], variable):
            obstacle = (
                f"has another type or packing than in {self._stored.file}, so it can be attached "
                "only together with the old files, with --replace"
            )
        elif in_place.is_attachable(path, share.variable, share.cells, is_label):
            return _Steps(share)
        else:
            obstacle = ""
        if obstacle and not is_label:
            raise in_place.refusal(files[0].file, path, obstacle)
        return super()._steps(files, joined, path, dim)

    def _check_not_written_again(
        self, info: _native.ArrayInfo, share: Share, taken: range, axis: int
    ) -> None:
        """The copies could not be read if their chunk still needed a file that has changed."""
        length, steps = info.spec.shape[axis], info.spec.chunks[axis]
        before = range(taken.start - taken.start % steps, taken.start)
        after = range(taken.stop, min(taken.stop + -taken.stop % steps, length))
        given = {part.stored.path for part in share.cells.parts if part.stored}
        files = attached_files(self.session, info) if taken.start < length else []
        for (path, start), (_, stop) in itertools.pairwise([*files, ("", length)]):
            if path in given and any(
                max(start, r.start) < min(stop, r.stop) for r in (before, after)
            ):
                raise ValueError(
                    f"{path} is attached already, and other steps of {info.spec.name!r} need it as "
                    "it was; if it was written again, attach all the files with --replace"
                )

    def _prepared(self, path: str, steps: _Steps) -> tuple[Any, ...]:
        """The array, its edit, and a write. Attached steps begin with a new chunk, so those that
        take withdrawn steps, or complete the last chunk, are copied."""
        info, share, axis = self._infos[path], steps.share, steps.share.cells.axis
        assert axis is not None and steps.box is not None
        start, shape = steps.box[axis].start, list(share.variable.shape)
        is_followed = any(part.stored and part.stored.skipped_steps for part in share.cells.parts)
        if is_followed and start != info.spec.shape[axis]:
            raise ValueError(
                f"the steps that a store has gained keep their indices, but would take withdrawn "
                f"steps of {self.name!r}; publish those again, or use --replace"
            )
        self._check_not_written_again(info, share, range(start, start + shape[axis]), axis)
        parts = in_place.native_parts(
            share.variable, share.cells, start, length=info.spec.shape[axis]
        )
        edit = self.session.writer().prepare_source(info.id, axis, parts)
        shape[axis] = min(shape[axis], edit.start - start)
        first = replace(share, variable=replace(share.variable, shape=tuple(shape)))
        box = (*[slice(None)] * axis, slice(start, start + shape[axis]))
        return info, edit, box, self._filled(first)

    def _commit(self, steps: Mapping[str, Any], grow: Callable[[Draft], None]) -> None:
        attached = {path: own for path, own in steps.items() if isinstance(own, _Steps)}
        grow(Draft(0))  # It tells each where it goes.
        places = [own.box for own in attached.values()]
        prepared = list(map(self._prepared, attached, attached.values()))

        def build(draft: Draft) -> None:
            is_untouched = overwrites.expect_untouched(self.session, self.name, draft)
            self._widen_ranges(draft)
            for info, edit, _, _ in prepared:
                draft.expect_shape(info)
                draft.edits.attach(edit)
            grow(draft)
            if places != [own.box for own in attached.values()]:
                raise appending.Overtaken
            for info, _, box, cells in prepared:
                if cells.size:
                    draft.write(info, box, cells)
            if is_untouched:
                overwrites.watch(self.session, self.name, draft)

        commit(self.session, build)
