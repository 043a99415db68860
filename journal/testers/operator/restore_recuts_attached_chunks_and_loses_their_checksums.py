"""A restored copy of an array that was imported and then attached to cannot read a touched file.

The array has chunks that are long in time, so it is stored as sub-chunks. A small file is attached
to it, and later gets another mode. The original reads on. `restore` succeeds, but the copy's
attached cells give `DataLoss`, and `status` says DAMAGED.

Promises: V6, and docs/files.md ("a new owner, mode or link does no harm, and neither does a copy or
a restore").
Cause: `Restorer::CopyArray` in src/recovery/restore.cpp creates the copy as attached, which gives
it no sub-chunks (src/client/write/edit_encoding.cpp). Checksums are named by box, so none matches.

With `control`, the chunks are one step long."""

from pathlib import Path

import numpy as np
import xarray
from lib import CONTROL, Site, main, say

import upwell


def file_of(path: Path, days: np.ndarray) -> Path:
    cells = np.float32(days[:, None]) + np.zeros(100_000, "float32")
    data = xarray.Dataset({"v": (("time", "x"), cells)}, {"time": days})
    data.to_netcdf(path, unlimited_dims=["time"], encoding={"v": {"chunksizes": (4, 100_000)}})
    return path


def story(site: Site) -> bool:
    cluster, options = site.up(), {"workers": 1, "progress": False}
    chunks = {"time": 1 if CONTROL else 64, "x": 100_000}
    first = file_of(site.files / "a.nc", np.arange(5.0))
    second = file_of(site.files / "b.nc", np.arange(5.0, 20))
    upwell.import_files(first, cluster, "sea", chunks=chunks, **options)
    upwell.attach_files(second, cluster, "sea", append=True, **options)
    site.run("backup", site.top / "backup")
    second.chmod(0o440)
    assert cluster["sea/v"][10, 0] == 10
    say(site.run("restore", site.top / "backup", "sea", "--as=copy"))
    try:
        return cluster["copy/v"][10, 0] != 10
    except upwell.DataLoss as error:
        say(error)
        return True


main(story)
