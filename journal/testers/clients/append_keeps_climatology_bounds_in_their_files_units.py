"""Two climatologies are appended, each counted from its own first day. Both get the first's years.

The time is converted to the stored units, and its `climatology` bounds are not. Breaks D11.
Even a first write moves them by two days, if the file counts from the year 1 and names no calendar:
the time is recounted as proleptic_gregorian, and its bounds are not. Any `encoding` for the time,
even just its chunks, recounts it alone too.
Cause: _fills.py, `with_bounds`, knows only `bounds`, and `encode_like` in _xarray/encoding.py does
not do what `_pin_plain_bounds` does for new arrays. `control` calls them `bounds`.
"""

import netCDF4
import xarray as xr
from lib import CONTROL, cluster, is_refused, main

import upwell


def shows_bug():
    with cluster() as (c, folder):
        for year in (1991, 2001):
            attrs = {
                "units": f"days since {year}-01-01",
                "bounds" if CONTROL else "climatology": "b",
            }
            cells = {"sst": ("time", [1.0]), "b": (("time", "nv"), [[0.0, 3600.0]])}
            xr.Dataset(cells, {"time": ("time", [15.0], attrs)}).to_netcdf(folder / f"{year}.nc")
            data = xr.load_dataset(folder / f"{year}.nc")
            if is_refused(upwell.to_upwell, data, c.url("d"), append_dim="time"):
                return False
        units = c["d/b"].attrs.get("units", c["d/time"].attrs["units"])
        years = [date.year for date in netCDF4.num2date(c["d/b"][...].ravel(), units)]
        print("the bounds are in", years)
        attrs["units"], cells["b"] = "days since 0001-01-01", (("time", "nv"), [[7.2e5, 7.3e5]])
        xr.Dataset(cells, {"time": ("time", [7.2e5], attrs)}).to_netcdf(folder / "old.nc")
        upwell.to_upwell(xr.load_dataset(folder / "old.nc"), c.url("old"))
        print("a time and its equal bound differ by", gap := c["old/b"][0, 0] - c["old/time"][0])
        return years != [1991, 2000, 2001, 2010] or gap != 0


main(shows_bug)
