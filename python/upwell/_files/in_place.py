"""Decides whether the nodes can read a variable where it lies, and describes it to them."""

import itertools
import math
from collections.abc import Iterator, Sequence
from dataclasses import replace

from upwell import _native
from upwell._blocks import grown
from upwell._files.remote import entries
from upwell._files.source import Cells, Part, Source
from upwell._files.stored import MAX_CHUNK_BYTES, Keys
from upwell._schema import KEPT_CHUNK_BYTES, Variable
from upwell._session import Session

# Labels that the nodes cannot read are copied instead, up to this size.
MAX_COPIED_BYTES = 256 << 20
# A netCDF file's chunks are grouped if it has many, and they are tiny.
TINY_CHUNK_BYTES = 16 << 10
GROUPED_CHUNK_BYTES = 64 << 10
MAX_TINY_CHUNKS_IN_FILE = 256


def refusal(file: str, path: str, obstacle: str) -> ValueError:
    if not path:
        return ValueError(f"cannot attach {file}: it {obstacle}; import it instead")
    return ValueError(
        f"cannot attach {file}: {path!r} {obstacle}; import it instead, or leave that variable "
        f"out with --skip {path}"
    )


def _end_files(store: Source) -> Iterator[tuple[str, str]]:
    """For each tile of each variable, the files of its first step and of its last."""
    time_dims = store.schema.time_dims()
    for path, variable in store.schema.variables.items():
        stored = store.cells[path].parts[0].stored
        axes = [variable.dims.index(dim) for dim in time_dims if dim in variable.dims]
        if not axes or not stored or not isinstance(keys := stored.where, Keys):
            continue
        sizes = zip(variable.shape, keys.shards or stored.chunks, strict=True)
        grid, axis = [range(-(-length // unit)) for length, unit in sizes], axes[0]
        if len(rows := grid[axis]) > 1:
            prefix = f"{stored.path}/{keys.key_prefix}"
            for tile in itertools.product(*grid[:axis], *grid[axis + 1 :]):
                ends = ((*tile[:axis], row, *tile[axis:]) for row in (0, rows[-1]))
                first, last = (prefix + keys.separator.join(map(str, end)) for end in ends)
                yield first, last


def check_ended(session: Session, files: Sequence[Source]) -> None:
    """Refuses a last store that looks as if its writer were halfway. Reads no cell."""
    if not files or not files[-1].is_store:
        return
    ends = list(_end_files(files[-1]))
    found = entries(session, [last for _, last in ends])
    lacking = [pair for pair, entry in zip(ends, found, strict=True) if entry.kind == "missing"]
    found = entries(session, [first for first, _ in lacking])
    for (_, last), entry in zip(lacking, found, strict=True):
        if entry.kind == "file":
            raise ValueError(
                f"{last} is missing, though the first step has that chunk, so an append may be "
                "under way; once its writer has ended, add --finished"
            )


def _filled_parts(cells: Cells) -> Sequence[Part]:
    return [part for part in cells.parts if cells.axis is None or part.stop > part.start]


def is_attachable(path: str, variable: Variable, cells: Cells, is_label: bool) -> bool:
    """False if it is to be copied. Raises ValueError if it can be neither."""
    size_bytes = math.prod(variable.shape) * variable.dtype.itemsize
    blocked = [part for part in _filled_parts(cells) if not part.stored]
    if not blocked or not size_bytes:
        return size_bytes > 0
    if not (part := next((part for part in blocked if part.obstacle), None)):
        return False
    if is_label and size_bytes <= MAX_COPIED_BYTES:
        return False
    raise refusal(part.file, path, part.obstacle)


def _shape(variable: Variable, cells: Cells, part: Part) -> list[int]:
    shape = list(variable.shape)
    if cells.axis is not None:
        shape[cells.axis] = part.stop - part.start
    return shape


def in_own_chunks(variable: Variable, cells: Cells, time_dims: Sequence[str]) -> Variable:
    """Asks for the chunks of the first file, so that one read of the source fills one chunk."""
    first = _filled_parts(cells)[0]
    assert first.stored is not None
    shape, cell_bytes = _shape(variable, cells, first), variable.dtype.itemsize
    if first.stored.chunks:
        chunks = [*map(min, first.stored.chunks, shape)]
    else:
        is_stepped = cells.axis == 0 or variable.dims[0] in time_dims
        step = [1, *shape[1:]] if is_stepped else shape
        chunks = grown([1] * len(shape), step, cell_bytes, KEPT_CHUNK_BYTES)
    is_zarr = isinstance(first.stored.where, Keys)
    is_many = math.prod(shape) > MAX_TINY_CHUNKS_IN_FILE * math.prod(chunks)
    if is_many and math.prod(chunks) * cell_bytes < TINY_CHUNK_BYTES and not is_zarr:
        chunks = grown(chunks, shape, cell_bytes, GROUPED_CHUNK_BYTES)
    while math.prod(chunks) * cell_bytes > MAX_CHUNK_BYTES:  # Unpacking has widened its cells.
        longest = chunks.index(max(chunks))
        chunks[longest] = -(-chunks[longest] // 2)
    return replace(variable, asked_chunks=tuple(chunks))


def native_parts(
    variable: Variable, cells: Cells, start: int = 0, is_static: bool = False, length: int = 0
) -> list[_native.SourcePart]:
    """As the nodes take them, if the first begins at `start` in an array of that `length`. A static
    variable lacks time."""
    return [
        _native.SourcePart.of(
            replace(own.stored, replaced_steps=length - start)
            if start < length and own.stored
            else own.stored,
            start + own.start,
            _shape(variable, cells, own),
            is_static,
        )
        for own in _filled_parts(cells)
    ]
