"""Compares a file's variable with an array whose writer chose to keep less than it was given."""

from concurrent.futures import Executor

from upwell import _attributes, _native
from upwell._array import Array
from upwell._blocks import in_order
from upwell._files.packing import FACTORS
from upwell._files.recoding import coding
from upwell._files.source import Cells, Source
from upwell._fills import is_hand_made
from upwell._spec import dims_of, shape_of, stand_for


def is_narrowed(spec: _native.ArraySpec) -> bool:
    """Whether values may have been rounded on their way in. An import rounds none."""
    is_noted = bool(_attributes.note(spec.attributes, "narrowed"))
    # Before 0.5.0 nothing noted it. An import from netCDF has always noted "deflate".
    origins = (_attributes.note(spec.attributes, key) for key in ("deflate", "from_zarr"))
    is_packed = bool(spec.attributes.keys() & set(FACTORS)) and {*origins} == {None}
    return spec.keep_bits is not None or is_noted or is_packed or is_hand_made(spec)


def holds(pool: Executor, window: int, array: Array, file: Source, path: str) -> bool:
    """Whether writing the file's variable to the array would give the cells that it has."""
    import xarray as xr

    from upwell._xarray.encoding import encode_like  # It brings in dask, which few appends need.

    info, variable = array._native.info(), file.schema.variables[path]
    dims = dims_of(info.spec)
    sizes = dict(zip(variable.dims, variable.shape, strict=True))
    if variable.dtype.kind not in "iufc" or sizes != dict(
        zip(dims, shape_of(info.spec), strict=True)
    ):
        return False
    blocks = list(Cells.blocks(variable.shape))
    read = in_order(pool, Cells.read, ((file.cells[path], box) for box in blocks), window)
    for box, cells in zip(blocks, read, strict=True):
        given = xr.Variable(variable.dims, cells, coding(file, path))
        try:
            encoded = encode_like({path: given}, {path: info})[path]
        except ValueError:  # The array cannot hold it.
            return False
        stored = array[(*(box[variable.dims.index(dim)] for dim in dims), ...)]
        if not stand_for(info.spec, stored, encoded).all():
            return False
    return True
