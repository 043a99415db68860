"""Works out what the copy shows of a group: which cells, in what chunks, with what metadata."""

import math
from collections.abc import Callable, Mapping
from dataclasses import dataclass, replace
from typing import Any

import numpy as np

from upwell import _native
from upwell._blocks import grown
from upwell._catalog import Contents, parent_of
from upwell._cells.coding import CODING_KEYS
from upwell._files import zarr_target
from upwell._files.packing import PACKING
from upwell._fills import fill_means_missing
from upwell._mirror.forms import MARKED, Form
from upwell._mirror.ledger import Ledger
from upwell._mirror.regions import Region
from upwell._native import RangeSet, ShownRun, shown_steps
from upwell._runs import shown_runs
from upwell._spec import dims_of

MISSING_KEY = "upwell_missing_steps"
# A chunk is put again for each step that it gains, which costs little up to this size.
SHARED_CHUNK_BYTES = 64 << 10
MAX_SIZES = 16  # Of the chunks of arrays that replace each other.


def _meaning(document: Mapping[str, Any]) -> list[Any]:
    return [document["data_type"], *map(document["attributes"].get, CODING_KEYS)]


def _chunks_of(document: Mapping[str, Any]) -> Any:
    return document["chunk_grid"]["configuration"]["chunk_shape"]


def remembered(document: Mapping[str, Any]) -> dict[str, Any]:
    """What `chunks_after` needs of an array's document."""
    attrs = {key: own for key, own in document["attributes"].items() if key in CODING_KEYS}
    kept = {key: document[key] for key in ("node_type", "data_type", "chunk_grid")}
    return kept | {"attributes": attrs}


@dataclass(frozen=True)
class Shown:
    """One array. A scalar counts as one cell along one dimension, except in its document."""

    info: _native.ArrayInfo
    shape: list[int]
    region: Region  # Its other cells are fill.
    form: Form
    runs: dict[int, tuple[str, str]]  # By axis. Arrays with the same run have one length.
    labelled: list[int]  # The axes whose steps it labels.

    def fitting_chunks(self) -> list[int]:
        """Its own, unless a new step would then mean sending many old ones again."""
        spec, axis = self.info.spec, self.info.order_dim
        own, cell_bytes = spec.chunks, np.dtype(spec.dtype).itemsize
        if axis not in self.runs or own[axis] == 1:
            return own
        unit, step = ([*lengths[:axis], 1, *lengths[axis + 1 :]] for lengths in (own, spec.shape))
        chunks = grown(unit, [*map(max, unit, step)], cell_bytes, math.prod(own) * cell_bytes)
        most = SHARED_CHUNK_BYTES // (math.prod(chunks) * cell_bytes)
        return [*chunks[:axis], max(1, min(own[axis], most)), *chunks[axis + 1 :]]

    def is_repacked(self, old: Mapping[str, Any] | None, chunks: list[int]) -> bool:
        """Whether a reader of that document would decode those chunks, and unpack them wrongly."""
        if not old or old["node_type"] != "array" or _chunks_of(old) != chunks:
            return False
        ours, theirs = self.form.document["attributes"], old["attributes"]
        return any(ours.get(key) != theirs.get(key) for key in PACKING)

    def chunks_after(self, old: Mapping[str, Any] | None) -> list[int]:
        """For an array that takes the keys of that one. If a reader of the old one would misread
        its cells, its chunks get another size, so that such a reader fails."""
        chunks, form = [*self.fitting_chunks()], self.form.document
        if not old or old["node_type"] != "array" or self.info.spec.scalar:
            return chunks
        theirs = _chunks_of(old)
        whole = [at for at, n in enumerate(chunks) if n >= self.shape[at] and at not in self.runs]
        axis, is_alike = (whole or range(len(chunks)))[-1], _meaning(old) == _meaning(form)
        sizes = range(chunks[axis], chunks[axis] + MAX_SIZES) if whole or not is_alike else ()
        if len(theirs) == len(chunks) and theirs[axis] in sizes:
            chunks[axis] = theirs[axis]  # So that no size comes round again soon.
        if is_alike:
            chunks[axis] += chunks != theirs and math.prod(chunks) == math.prod(theirs)
            return chunks
        while math.log2(math.prod(chunks) / math.prod(theirs)).is_integer():  # As types differ.
            chunks[axis] += 1
        return chunks

    def document(
        self, shape: list[int], region: Region, chunks: list[int], attrs: Any = None
    ) -> dict[str, Any]:
        """`attrs` take the place of its own."""
        attrs = dict(self.form.document["attributes"] if attrs is None else attrs)
        attrs.pop(MISSING_KEY, None)
        if self.info.spec.scalar:
            return zarr_target.shaped(self.form.document, (), ()) | {"attributes": attrs}
        missing = " ".join(  # As text, so that the dataset can still be saved as netCDF.
            f"{dim}={gap.start}:{gap.stop}"
            for dim, length, runs in zip(self.info.spec.dims, shape, region, strict=True)
            for gap in (RangeSet(0, length) - runs).spans
        )
        attrs |= {MISSING_KEY: missing} if missing else {}
        return zarr_target.shaped(self.form.document, shape, chunks) | {"attributes": attrs}


def _shown(
    info: _native.ArrayInfo,
    form_of: Callable[[_native.ArrayInfo, bool], Form],
    runs: Mapping[str, ShownRun],
) -> Shown:
    shape, dims = info.spec.shape, dims_of(info.spec)
    along = {axis: runs[dim] for axis, dim in enumerate(dims) if dim in runs}
    labelled = [axis for axis, run in along.items() if info.id in run.labels]
    for axis, run in along.items():
        shape[axis] = min(shape[axis], run.steps.stop)
    region = shown_steps(info, runs)
    form = form_of(info, region != [RangeSet(0, length) for length in shape])
    keys = {axis: (run.name, run.dim) for axis, run in along.items()}
    return Shown(info, shape, region, form, keys, labelled)


def _visible(group: Contents) -> Contents:
    return replace(
        group,
        arrays={name: info for name, info in group.arrays.items() if name[0] != "."},
        groups={name: _visible(inner) for name, inner in group.groups.items() if name[0] != "."},
    )


class Showing:
    """All of it, by relative path. Steps keep their indices, so no chunk ever has to move."""

    def __init__(
        self,
        root: Contents,
        unpublished: bool,
        old: Ledger,
        known: Mapping[Any, Form],
        decoded: Callable[[Mapping[str, Shown]], list[str]],
    ) -> None:
        """`known` are the `forms` of an earlier one, which take most of the time to make.
        `decoded` chooses the arrays to be read as text."""
        root = _visible(root)
        runs = shown_runs(root, published=not unpublished, has_statics=True)
        self.groups = zarr_target.group_attributes(root)
        self.arrays: dict[str, Shown] = {}
        self.forms: dict[Any, Form] = {}
        idle = {run.name for own in runs.values() for run in own.values() if run.is_idle}
        self.idle = [] if unpublished else sorted(idle)  # They have cells, and have published none.
        # Another form means sending the whole array again, so it keeps its marker for good.
        marked = {entry.id for entry in old.arrays.values() if entry.coding.endswith(MARKED)}

        def form_of(info: _native.ArrayInfo, has_gaps: bool, is_decoded: bool = False) -> Form:
            spec, may_lack = info.spec, has_gaps or bool(info.retained_steps) or info.id in marked
            key = (
                may_lack,
                is_decoded,
                spec.dtype,
                spec.fill_value,
                spec.scalar,
                *spec.dims,
                *spec.attributes.items(),
            )
            form = self.forms.get(key) or known.get(key)
            self.forms[key] = form or Form(
                spec, may_lack and not fill_means_missing(spec), is_decoded
            )
            return self.forms[key]

        for path, info in root.by_path().items():
            self.arrays[path] = _shown(info, form_of, runs[parent_of(path)])
        for path in decoded(self.arrays):
            shown = self.arrays[path]
            form = form_of(shown.info, shown.form.coding.endswith(MARKED), is_decoded=True)
            self.arrays[path] = replace(shown, form=form)
