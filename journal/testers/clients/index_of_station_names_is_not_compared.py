"""Stations are indexed by name with `set_xindex`. Values and weights in another order are taken.

An assignment stores each under another station, where W7 refuses a value whose "indexes differ
from the group's labels". A weight goes to another station, against N5. Cause: _labels.py, `expect`,
and _weighing.py, `matched`, look only at indexes that are named after their dimension.
`control` names the index so.
"""

import xarray as xr
from lib import CONTROL, cluster, is_refused, main

import upwell


def by_name(values, names):
    if CONTROL:
        return xr.DataArray(values, {"station": names}, "station")
    return xr.DataArray(values, {"id": ("station", names)}, "station").set_xindex("id")


def shows_bug():
    with cluster() as (c, _):
        upwell.to_upwell(by_name([1.0, 2.0], ["Brest", "Cork"]).rename("tide"), c.url("d"))
        tide = c["d/tide"]
        cork = tide.reduce("sum", weights=by_name([1, 0], ["Cork", "Brest"]))
        is_refused(tide.__setitem__, ..., by_name([2.0, 1.0], ["Cork", "Brest"]))
        print("Cork's 2 sums to", cork, "and Brest's 1 is now", tide[0])
        return cork != 2 or tide[0] != 1


main(shows_bug)
