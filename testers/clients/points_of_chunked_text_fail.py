"""With `chunks=`, selecting points of an imported char variable raises ValueError; from the netCDF file (`control`) it works.

Promise: xarray.md "Both work with dask", R15.
Cause: `_from_source` in python/upwell/_xarray/selecting.py hands the points to xarray's lazy layer that joins characters,
which fails only when dask computes, and so past `only_for_speed`.
"""
from lib import *

def shows_bug(cluster, folder, control):
    import upwell, xarray as xr
    data = xr.Dataset({"flag": (("time", "station"), np.arange(12).reshape(4, 3).astype("S3"))})
    data.to_netcdf(folder / "a.nc")
    upwell.import_files([str(folder / "a.nc")], cluster, "d")
    points = {"time": xr.DataArray([0, 3], dims="p"), "station": xr.DataArray([2, 1], dims="p")}
    ds = xr.open_dataset(folder / "a.nc" if control else cluster.url("d"), chunks={})
    try:
        return ds.isel(points).flag.values.tolist() != [b"2", b"10"]
    except ValueError as error:
        return print(repr(error)) or True

if __name__ == "__main__":
    run(shows_bug)
