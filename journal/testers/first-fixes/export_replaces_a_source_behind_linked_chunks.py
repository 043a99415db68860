"""`export --replace` destroys a Zarr store whose chunks an attached store links to.

`cp -rs` makes a store of symbolic links, as people do to pick variables without copying them. That
store is attached. An export then replaces the real one, and the attached cells are gone for good.

Promise: F15; docs/files.md, "refuse to change files that any user's dataset is attached to".
Cause: `_inside` in python/upwell/_files/sparing.py resolves a Zarr array's folder, but not its
files.
With `control`, the whole store is one link, and the export is refused.
"""

import subprocess

import lib
import numpy as np
import xarray as xr

import upwell


def shows_bug(cluster, folder):
    real, linked = folder / "real.zarr", folder / "linked.zarr"
    xr.Dataset({"sst": (("time", "x"), np.ones((3, 4)))}).to_zarr(real, consolidated=False)
    subprocess.run([*(["ln", "-s"] if lib.CONTROL else ["cp", "-rs"]), real, linked], check=True)
    upwell.attach_files(linked, cluster, "ocean", workers=1)
    try:
        upwell.export_files(lib.new_run(cluster, "other", [0]), real, replace=True)
    except FileExistsError as error:
        print("refused:", error)
    cluster.evict("disk")
    try:
        return not (cluster["ocean/sst"][:] == 1).all()
    except upwell.DataLoss as error:
        print("DataLoss:", error)
        return True


lib.main(shows_bug)
