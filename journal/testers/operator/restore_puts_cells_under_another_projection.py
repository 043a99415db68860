"""A restored variable comes under another grid mapping, and so lies elsewhere on the globe.

A model's domain is moved by giving its rotated grid another pole, while `rlat` and `rlon` stay. A
variable of the earlier run is restored into the new one. That should be refused, as it is if `rlat`
differs. It succeeds, and the North Sea's cells are shown in the Gulf of Mexico.

Promise: V21 (a restore is refused if the copy would get other coordinates than it had).
Cause: `MeanTheSame` in src/client/labels/shared_labels.cpp compares a label's cells and four of its
attributes, but all of a grid mapping's meaning is in its other attributes.

With `control`, `rlat` differs instead."""

import numpy as np
import xarray
from lib import CONTROL, Site, main, say

import upwell


def story(site: Site) -> bool:
    cluster, backup = site.up(), site.top / "backup"

    def store(variable: str, pole: tuple[float, float], rlat: list[float]) -> None:
        mapping = {
            "grid_mapping_name": "rotated_latitude_longitude",
            "grid_north_pole_latitude": pole[0],
            "grid_north_pole_longitude": pole[1],
        }
        cells = ("rlat", "rlon"), np.ones((2, 2)), {"grid_mapping": "crs"}
        data = xarray.Dataset({variable: cells, "crs": ((), 0, mapping)})
        path = site.files / f"{variable}.nc"
        data.assign_coords(rlat=rlat, rlon=[0.0, 1.0]).to_netcdf(path)
        upwell.import_files(path, cluster, "run", replace=True, workers=1, progress=False)

    store("waves", north_sea := (34.0, -177.0), [0.0, 1.0])
    site.run("backup", backup)
    store("sst", *((north_sea, [5.0, 6.0]) if CONTROL else ((65.0, 90.0), [0.0, 1.0])))
    say(done := site.run("restore", backup, "run/waves", check=False))
    if done[0] == 0:
        say("its pole was", north_sea, "and its mapping is now", dict(cluster["run/crs"].attrs))
    assert done[0] == 0 or "other labels" in done[1]
    return done[0] == 0


main(story)
