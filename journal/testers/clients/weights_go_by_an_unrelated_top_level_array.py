"""Another job makes a top-level array "lat". A top-level array's weighted sum then changes.

Arrays at the top level are unrelated, and assignments and xarray take no labels from there. But
`reduce` does. Breaks N5. Cause: _labels.py, `labels_of`, lacks the check for "/" that
`LabelChecks.run` has. `control` gives the other array another name.
"""

import xarray as xr
from lib import CONTROL, cluster, main


def shows_bug():
    with cluster() as (c, _):
        sst = c.create_array("sst", 3, "f8", dims="lat")
        sst[:] = [1, 2, 3]
        weights = xr.DataArray([1, 0, 0], {"lat": [-60, 0, 60]})
        before = sst.reduce("sum", weights=weights)
        c.create_array("other" if CONTROL else "lat", 3, "f8", dims="lat")[:] = [60, 0, -60]
        print(before, "became", after := sst.reduce("sum", weights=weights))
        return before != after


main(shows_bug)
