"""A reader opens a plain Zarr mirror of int16 cells, 64 to a step. One append widens the array to float32, and a
second to float64, with a mirror after each. The open reader then decodes the float64 bytes as its int16
cells, and gets wrong values with no error.

Breaks docs/mirror.md: "If an array has been replaced by one of another type or packing, that reader gets
an error". The journal says that an earlier size comes round only after 16.

Cause: `Shown.chunks_after` in python/upwell/_mirror/showing.py compares only with the array just before, and
keeps a raised size only if the other axes agree. `fitting_chunks` halves the steps as the type doubles, so the
third array falls back to the usual size, with exactly the bytes of the first.

The control leaves the second widening out.
"""

import upwell
import xarray as xr
from lib import f4, i2, must, netcdf, np, os, run

STATIONS = int(os.environ.get("STATIONS", 64))


def shows_bug(cluster, folder, control):
    def daily(day, cells, attrs):
        time = ("time",), [24.0 * day], {"units": "hours since 2027-01-01"}
        return netcdf(folder / f"{day}.nc", {"time": time, "v": (("time", "station"), np.resize(cells, (1, STATIONS)), attrs)})

    files = [daily(0, i2([11, 12, 13, 14]), {}), daily(1, f4([11.5, 12.5, 13.5, 14.5]), {}), daily(2, np.float64([11.1, 12.1, 13.1, 14.1]), {})]
    for day, file in enumerate(files[: 3 - control]):
        must("import", file, "--name", "sst", "--append")
        upwell.mirror_files(cluster["sst"], folder / "m.zarr")
        print(cluster['sst/v'].dtype, xr.open_zarr(folder / 'm.zarr').v.encoding['chunks'])
        if not day:
            reader = xr.open_dataset(folder / "m.zarr", engine="zarr", cache=False)
            print("at first:", (right := reader.v.values).ravel()[:4])
    try:
        print("now:", (got := reader.v.values).ravel()[:4])
    except ValueError as error:
        print("refused:", error)
        return False
    return not np.allclose(got, right)


run(shows_bug)
