"""A series begins with one float32 time, and then takes the exact time 00:11:15. It is rewritten with
`to_upwell(xr.load_dataset(url), url, mode="w")`, as to rechunk it; a copy under another name does the
same. An upsert of 00:10 then overwrites the step of 00:11:15, with no error.

Breaks X13, and the rule of 2090f642 that an exact time stays exact "whenever and however it is written".

Cause: python/upwell/_xarray/backend.py hands on the note "rough" in `encoding`, but not the note
"exact". `encode_new` then notes all times of the copy as floats (`_all_alike`).

The control leaves the copy out.
"""

import upwell
import xarray as xr
from lib import np, run


def shows_bug(cluster, folder, control):
    def exact(time, level):
        return xr.Dataset({"level": ("time", [float(level)])}, {"time": np.array([time], "M8[ns]")})

    url, days = cluster.url("gauge"), ("time", np.float32([28127]), {"units": "days since 1950-01-01"})
    upwell.to_upwell(xr.decode_cf(xr.Dataset({"level": ("time", [1.0])}, {"time": days})), url, append_dim="time")
    upwell.to_upwell(exact("2027-01-05T00:11:15", 2), url, append_dim="time")
    if not control:
        upwell.to_upwell(xr.load_dataset(url), url, mode="w")
    try:
        upwell.to_upwell(exact("2027-01-05T00:10", 99), url, upsert="time")
    except (ValueError, upwell.InvalidArgument) as error:
        print("refused:", error)
    print(got := xr.load_dataset(url).level.to_series())
    return got["2027-01-05T00:11:15"] != 2


run(shows_bug)
