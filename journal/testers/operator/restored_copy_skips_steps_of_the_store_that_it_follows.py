"""Following a Zarr store from a restored copy leaves out some of the store's steps, in silence.

A store of 4 steps, with no coordinate, is attached, and 2 steps are appended in Upwell. The store
then grows to 8. The original refuses `attach --append`, since it is no longer how the store begins.
Its restored copy accepts, and lacks the store's steps 4 and 5.

Promise: docs/files.md, "The command also checks that the store still begins as the dataset does".
Cause: `PrepareCopyOfSource` in src/client/catalog/sources.cpp sets the source's `stop` to the
array's length. `_check_begins` in python/upwell/_files/following.py compares only from there on.

With `control`, the original follows the store."""

import numpy as np
import xarray
from lib import CONTROL, Site, main, say

import upwell


def steps(start: int, stop: int) -> xarray.Dataset:
    return xarray.Dataset({"v": (("time", "x"), np.arange(start, stop)[:, None] + np.ones(2))})


def story(site: Site) -> bool:
    cluster, store = site.up(), site.files / "run.zarr"
    steps(0, 4).to_zarr(store, encoding={"v": {"chunks": (1, 2)}}, consolidated=False)
    upwell.attach_files(store, cluster, "run").append({"v": np.full((2, 2), -1.0)})
    site.run("backup", site.top / "backup")
    site.run("restore", site.top / "backup", "run", "--as=copy")
    steps(4, 8).to_zarr(store, append_dim="time", consolidated=False)
    try:
        followed = upwell.attach_files([], cluster, "run" if CONTROL else "copy", append=True)
    except ValueError as error:
        say(error)
        return False
    say("the store has 1 to 8, and the dataset", followed["v"][:, 0])
    return True


main(story)
