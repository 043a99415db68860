"""Everything in a netCDF file or a Zarr store, as its own library reads it, ready to compare."""

import os
from pathlib import Path

import netCDF4
import numpy as np
import pytest
import zarr

SHARED = Path(os.environ.get("UPWELL_SHARED", Path(__file__).resolve().parents[3] / "shared"))
NETCDF_SAMPLES = sorted(SHARED.glob("data/netcdf/*.nc"))
ZARR_SAMPLES = sorted(SHARED.glob("data/zarr/**/*.zarr"))

needs_samples = pytest.mark.skipif(not NETCDF_SAMPLES, reason="the public samples are absent")


def bits(value):
    cells = np.asarray(value)
    if cells.dtype.kind in "OUT":
        return cells.tolist()
    native = cells.astype(cells.dtype.newbyteorder("="))
    return native.dtype.str, cells.shape, native.tobytes()


def _netcdf_group(group):
    def attrs(holder):
        return {key: bits(holder.getncattr(key)) for key in holder.ncattrs()}

    return {
        "attrs": attrs(group),
        "dims": [(name, len(dim), dim.isunlimited()) for name, dim in group.dimensions.items()],
        "order": list(group.variables),
        "variables": {
            n: (v.dimensions, attrs(v), bits(v[...])) for n, v in group.variables.items()
        },
        "groups": {name: _netcdf_group(child) for name, child in group.groups.items()},
    }


def of_netcdf(path):
    with netCDF4.Dataset(path) as file:
        file.set_auto_maskandscale(False)
        file.set_auto_chartostring(False)
        return _netcdf_group(file)


def of_upwell(cluster, name):
    """All of an array or a group but its chunks, by relative name."""
    listing = cluster._session.list(name)
    arrays = {
        spec.name.removeprefix(name): (
            *(spec.dims, spec.order, spec.attributes, spec.fill_value, info.latest),
            bits(cluster[spec.name][...]),
        )
        for info in listing.arrays
        for spec in [info.spec]
    }
    return arrays | {path.removeprefix(name): attrs for path, attrs in listing.groups.items()}


def of_zarr(node):
    if isinstance(node, zarr.Group):
        return dict(node.attrs), {name: of_zarr(child) for name, child in node.members()}
    dims = getattr(node.metadata, "dimension_names", None)
    return dict(node.attrs), dims, bits(node.dtype.type(node.fill_value or 0)), bits(node[...])
