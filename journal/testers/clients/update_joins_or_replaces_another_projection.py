"""`to_upwell` takes data of another projection, in silence.

An append or a region puts the cells under the stored grid mapping. `mode="a"` instead replaces the
mapping's attributes, so the variables that it does not write move by 6 degrees. Breaks D7 and D11:
grid mappings are labels, and "An update never relabels cells that it does not write".
Cause: _xarray/comparing.py, `_Given.differs`, compares only a mapping's dummy value (files compare
its attributes), and creating.py, `add`, stores the new attributes. `control` keeps the projection.
"""

import xarray as xr
from lib import CONTROL, cluster, is_refused, main

import upwell

KEY = "longitude_of_central_meridian"


def tile(name, step, meridian):
    crs = ((), 0, {"grid_mapping_name": "transverse_mercator", KEY: meridian})
    cells = (("time", "x"), [[meridian] * 2], {"grid_mapping": "crs"})
    return xr.Dataset({name: cells, "crs": crs}, {"time": [step], "x": [500_000, 500_010]})


def shows_bug():
    other, wrong = 9.0 if CONTROL else 15.0, False
    with cluster() as (c, _):
        for name, data, options in [
            ("append", tile("ice", 1, other), {"append_dim": "time"}),
            ("region", tile("ice", 0, other), {"region": "auto"}),
            ("add", tile("snow", 0, other), {"mode": "a"}),
        ]:
            upwell.to_upwell(tile("ice", 0, 9.0), c.url(name))
            is_refused(upwell.to_upwell, data, c.url(name), **options)
            stored = xr.open_dataset(c.url(name))
            made, shown = stored.ice.values[:, 0], stored.crs.attrs[KEY]
            print(name, "has ice of the meridians", made, "under", shown)
            wrong |= (made != shown).any()
    return wrong


main(shows_bug)
