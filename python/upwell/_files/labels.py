"""Tells the variables that describe a dataset's cells from those that hold them."""

from upwell._catalog import join
from upwell._fills import counts_time
from upwell._schema import Schema

# A label of up to this size is read when its file is scanned, and attaching copies it. Opening a
# dataset reads its times whole, which must not mean opening every file.
MAX_HELD_BYTES = 256 << 10


def grid_variables(schema: Schema) -> set[str]:
    """The variables that say where cells lie."""
    names = {path for path, v in schema.variables.items() if v.dims == (path.rpartition("/")[2],)}
    for path, variable in schema.variables.items():
        for key in ("coordinates", "bounds", "grid_mapping"):
            for name in str(variable.attrs.get(key, "")).split():
                names |= {name.lstrip("/"), join(path.rpartition("/")[0], name)}
    return names


def label_variables(schema: Schema) -> set[str]:
    """The grid, with times, text and scalars."""
    return grid_variables(schema) | {
        path
        for path, v in schema.variables.items()
        if not v.shape or v.dtype.kind in "SUMm" or counts_time(v.attrs)
    }
