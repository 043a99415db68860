"""Tells the variables that describe a dataset's cells from those that hold them."""

from upwell._agreement import labels_among, outline
from upwell._fills import counts_time
from upwell._schema import Schema

# A label of up to this size is read when its file is scanned, and attaching copies it. Opening a
# dataset reads its times whole, which must not mean opening every file.
MAX_HELD_BYTES = 256 << 10


def grid_variables(schema: Schema) -> set[str]:
    """The variables that say where cells lie."""
    outlines = [outline(path, v.dims, v.dtype, v.attrs) for path, v in schema.variables.items()]
    return labels_among(outlines, {path: group.attrs for path, group in schema.groups.items()})


def label_variables(schema: Schema) -> set[str]:
    """The grid, with times, text and scalars."""
    return grid_variables(schema) | {
        path
        for path, v in schema.variables.items()
        if not v.shape or v.dtype.kind in "SUMm" or counts_time(v.attrs)
    }
