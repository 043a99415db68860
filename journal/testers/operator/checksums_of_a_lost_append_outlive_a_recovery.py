"""After a recovery, a sound file that is attached gives `DataLoss`, for good.

A dataset is backed up, a wrong file of 5 GiB is attached to it, and it is backed up again. The
operator goes back to the first moment, and attaches the right file. Its cells cannot be read: "has
changed since it was attached". Neither `--refresh` nor `--trust-times` helps. With `etcd`, there is
no backup, and a plain `recover` loses the append, with the same result.

Promises: V14 (nothing after the recovery point is restored), W17 (`DataLoss` has a cause).
Cause: checksums lie in objects that are changed in place, under names made of the array's id, the
part's start and the box (`NameOfCells`, src/tiers/source/cell_checksums.cpp). They belong to no
version, so `CopyManifests` and `RecoverLog` keep those of files that the point never had.

With `control`, the wrong file is never attached. The files are nearly all holes."""

import sys
from pathlib import Path

import netCDF4
from lib import CONTROL, Site, command, main, say

import upwell


def sparse_file(path: Path, days: range, value: int) -> Path:
    with netCDF4.Dataset(path, "w", format="NETCDF3_64BIT_OFFSET") as file:
        file.set_fill_off()
        file.createDimension("time", None)
        file.createDimension("x", 1 << 20)
        times = file.createVariable("time", "f8", ("time",))
        times.units = "days since 2027-01-01"
        sst = file.createVariable("sst", "f4", ("time", "x"))
        times[:] = days
        sst[0] = sst[len(days) - 1] = value
    return path


def story(site: Site) -> bool:
    cluster, backup = site.up(), site.top / "backup"
    options = {"workers": 1, "progress": False, "append": True}
    upwell.attach_files(sparse_file(site.files / "a.nc", range(1), 1), cluster, "sea", **options)
    version = site.run("backup", backup)[1].split("as of version ")[1].split(":")[0]
    if not CONTROL:
        wrong = sparse_file(site.files / "wrong.nc", range(1, 1200), 666)
        upwell.attach_files(wrong, cluster, "sea", **options)
    if "etcd" in sys.argv:
        site.down()
        command("recover", "--dir", site.dir, "--discard-etcd")
        cluster = site.up()
    else:
        site.run("backup", backup)
        site.down()
        cluster = (site := Site(site.top, "new")).up("--from", backup, "--at", version)
    assert cluster["sea/sst"].shape[0] == 1, "the append was not undone"
    right = sparse_file(site.files / "right.nc", range(1, 1200), 2)
    sea = upwell.attach_files(right, cluster, "sea", **options)
    upwell.refresh_files(sea, trust_times=True)
    try:
        return sea["sst"][1, 0] != 2
    except upwell.DataLoss as error:
        say(error)
        return True


main(story)
