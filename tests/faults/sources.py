"""Makes Zarr stores and netCDF files where the nodes may attach them: in a directory, or in S3."""

import shutil
import sys
import tempfile
from pathlib import Path

sys.path.append(str(Path(__file__).parents[2] / "benchmarks"))

from support.s3_server import send

DIMS = "time", "y", "x"


def write_file(path, cells, chunks, first):
    import xarray as xr

    times = [float(first + step) for step in range(len(cells))]
    dataset = xr.Dataset({"a0": (DIMS, cells)}, {"time": times})
    if path.suffix == ".nc":
        encoding = {"a0": {"chunksizes": chunks, "zlib": True}}
        dataset.to_netcdf(path, encoding=encoding, unlimited_dims=["time"])
    else:
        encoding = {"a0": {"chunks": chunks}}
        dataset.to_zarr(path, encoding=encoding, consolidated=False, zarr_format=2 + first % 2)


def extend(store, cells, first):
    import xarray as xr

    times = [float(first + step) for step in range(len(cells))]
    dataset = xr.Dataset({"a0": (DIMS, cells)}, {"time": times})
    dataset.to_zarr(store, append_dim="time", consolidated=False)


def put(place, name, cells, chunks, first=0):
    """Gives the source's path. `name` ends in .nc or .zarr, and `first` is its first step."""
    target = f"{place}/{name}"
    with tempfile.TemporaryDirectory() as scratch:
        write_file(made := Path(scratch, name), cells, chunks, first)
        for file in [made, *made.rglob("*")]:
            if file.is_file():
                put_file(f"{place}/{file.relative_to(scratch)}", file)
    return target


def put_file(target, file):
    if target.startswith("s3:"):
        send("PUT", target, file)
    else:
        Path(target).parent.mkdir(parents=True, exist_ok=True)
        shutil.copyfile(file, target)


def remove(place, name):
    """Of a Zarr store, only the first chunk goes: other programs would show fill for it."""
    for file in [name] if name.endswith(".nc") else [f"{name}/a0/0.0.0", f"{name}/a0/c/0/0/0"]:
        if place.startswith("s3:"):
            send("DELETE", f"{place}/{file}")
        else:
            Path(place, file).unlink(missing_ok=True)
