"""A restored attached array has lost the checksums of its files.

A netCDF file of 5 GiB is attached, to the end, and the cluster is backed up. Then one cell of the
file changes while its times stay, as by rot (here through a mapping). The original refuses that
chunk with `DataLoss`. The restored copy gives the changed cell, and takes it for its checksum.

With `touched`, the file only gets another mode, as after a copy from tape. The original reads on,
and `restore` succeeds, but the copy's reads fail with `DataLoss`.

Promises: V6, and docs/files.md: "Other cells are refused, whatever the file's times say", and "a
new owner, mode or link does no harm, and neither does a copy or a restore".
Cause: `Restorer::CopyArray` in src/recovery/restore.cpp copies the manifest's parts, but not the
objects of checksums, which the backup holds under the old array's id.

With `control`, the backup is read in place instead. The file is nearly all holes."""

import mmap
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import netCDF4
import numpy as np
from lib import CLEANUP, CONTROL, Site, main, say

import upwell


def outcome(read: Callable[[], float]) -> object:
    try:
        return float(read())
    except upwell.DataLoss as error:
        say(error)
        return "DataLoss"


def story(site: Site) -> bool:
    # In a tmpfs, only a page's first change sets the file's times.
    site.files = Path(CLEANUP.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
    cluster, backup, touched = site.up(), site.top / "backup", "touched" in sys.argv
    with netCDF4.Dataset(path := site.files / "big.nc", "w", format="NETCDF3_64BIT_OFFSET") as file:
        file.set_fill_off()
        file.createDimension("time", None)
        file.createDimension("x", 1 << 20)
        sst = file.createVariable("sst", "f4", ("time", "x"))
        sst[1190] = sst[1199] = 1
    with open(path, "r+b") as raw, mmap.mmap(raw.fileno(), 0) as mapped:
        cell = slice(end := len(mapped) - 9 * (4 << 20) - 4, end + 4)
        mapped[cell] = mapped[cell]
        times = path.stat().st_ctime_ns
        time.sleep(1)
        upwell.attach_files(path, cluster, "ocean", workers=1, progress=False)
        site.run("backup", backup)
        if touched:
            path.chmod(0o440)
        else:
            mapped[cell] = np.array(666, ">f4").tobytes()
            assert path.stat().st_ctime_ns == times, "this file system has changed the times"
    original = outcome(lambda: cluster["ocean/sst"][1190, -1])
    if CONTROL:
        copy = upwell.open_archive(backup)["ocean/sst"]
    else:
        say(site.run("restore", backup, "ocean", "--as=copy"))
        copy = cluster["copy/sst"]
    restored = outcome(lambda: copy[1190, -1])
    say("the cell was 1.0; the original gives", original, "and the copy", restored)
    return restored != original


main(story)
