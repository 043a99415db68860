"""`to_upwell` ignores `flag_meanings` and `positive`, or replaces them for cells of others.

An appended step of ice reads as sea. `mode="a"` with a variable at heights of 0 and 10 m turns the
stored depths of 0 and 10 m into heights. Breaks D11 and D12. Cause: _xarray/encoding.py,
`_check_suits`, compares only `units`, and creating.py, `add`, stores a label's new attributes.
`control` keeps both attributes.
"""

import xarray as xr
from lib import CONTROL, cluster, is_refused, main

import upwell


def ice(step, meanings):
    attrs = {"flag_values": [0, 1], "flag_meanings": meanings}
    return xr.Dataset({"kind": ("time", [meanings.split().index("ice")], attrs)}, {"time": [step]})


def profile(name, positive):
    levels = ("z", [0, 10], {"units": "m", "positive": positive})
    return xr.Dataset({name: ("z", [1.0, 2.0])}, {"z": levels})


def shows_bug():
    with cluster() as (c, _):
        upwell.to_upwell(ice(0, "sea ice"), c.url("f"))
        step = ice(1, "sea ice" if CONTROL else "ice sea")
        is_refused(upwell.to_upwell, step, c.url("f"), append_dim="time")
        kinds = [c["f/kind"].attrs["flag_meanings"].split()[cell] for cell in c["f/kind"][:]]
        upwell.to_upwell(profile("current", "down"), c.url("p"))
        wind = profile("wind", "down" if CONTROL else "up")
        is_refused(upwell.to_upwell, wind, c.url("p"), mode="a")
        print("ice reads as", kinds, "and the current's levels go", c["p/z"].attrs["positive"])
        return "sea" in kinds or c["p/z"].attrs["positive"] != "down"


main(shows_bug)
