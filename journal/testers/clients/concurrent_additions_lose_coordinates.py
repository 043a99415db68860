"""Jobs each add a coordinate with `mode="a"` at once. All succeed, but some become data variables.

Those then label nothing, and are no longer compared. Breaks D7. Cause: _xarray/creating.py,
`_merged_attributes`, rewrites the group's list with no condition. `control` takes turns.
"""

from concurrent.futures import ThreadPoolExecutor
from functools import partial

import xarray as xr
from lib import CONTROL, cluster, main

import upwell


def shows_bug():
    labels = [xr.Dataset(coords={f"label{n}": ("x", [n, n])}) for n in range(4)]
    with cluster() as (c, _), ThreadPoolExecutor(1 if CONTROL else 4) as jobs:
        for url in (c.url(f"d{n}") for n in range(10)):
            upwell.to_upwell(xr.Dataset({"v": ("x", [1, 2])}), url)
            list(jobs.map(partial(upwell.to_upwell, target=url, mode="a"), labels))
            if (variables := list(xr.open_dataset(url))) != ["v"]:
                print("the data variables are", variables)
                return True
    return False


main(shows_bug)
