"""A file with float32 days is imported, so `time` is float32. `to_upwell(append_dim=)` then adds the exact
time 00:11:15, which that type can hold. A later file with float64 days widens `time`. An upsert of 00:10
now overwrites the step of 00:11:15, with no error.

Breaks X13 (an upsert overwrites only the times that exist), and the rule of 2090f642 that only noted
floats are floats. journal/bugs/exact-time-was-rounded.md leaves open only writes by index or from C
between two floats.

Cause: `note_floats` in python/upwell/_exact_times.py returns early for a float32 array, and
`Widening._times` then takes all its cells for floats. Only `import --append` has `_would_round`.

The control adds the exact time by `import --append`.
"""

import upwell
import xarray as xr
from lib import must, netcdf, np, run


def shows_bug(cluster, folder, control):
    def file(day, kind, level):
        time = ("time",), np.array([day], kind), {"units": "days since 1950-01-01"}
        return netcdf(folder / f"{level}.nc", {"time": time, "level": (("time",), [float(level)])})

    def exact(time, level):
        return xr.Dataset({"level": ("time", [float(level)])}, {"time": np.array([time], "M8[ns]")})

    url = cluster.url("gauge")
    must("import", file(28127, "f4", 1), "--name", "gauge")
    if control:
        must("import", file(28128 + 1 / 128, "f8", 2), "--name", "gauge", "--append")
    else:
        try:
            upwell.to_upwell(exact("2027-01-05T00:11:15", 2), url, append_dim="time")
        except ValueError as error:
            print("refused:", error)
            return False
    must("import", file(28129 + 1 / 24, "f8", 3), "--name", "gauge", "--append")
    try:
        upwell.to_upwell(exact("2027-01-05T00:10", 99), url, upsert="time")
    except (ValueError, upwell.InvalidArgument) as error:
        print("refused:", error)
    print(got := xr.load_dataset(url).level.to_series())
    return got["2027-01-05T00:11:15"] != 2


run(shows_bug)
