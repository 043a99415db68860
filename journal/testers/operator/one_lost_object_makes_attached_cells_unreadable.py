"""The loss of one object, of the archive or of a backup, makes attached cells unreadable.

A file of 5 GiB is attached, and later gets another mode, which does no harm. Then one object of
checksums goes missing in `manifests/`. The cluster has no second copy before its first scrub. The
backup has one, but neither `open_archive` nor `up --from` uses it. All three give `DataLoss`. In a
cluster, `--trust-times` gets round that, on the operator's word.

Promise: P1 (any one object with data, in the archive or in a backup, may be missing).
Cause: `StoreChecksums` and `LoadChecksums` in src/tiers/source/manifests.cpp know only the first
copy, and `CopyManifests` in src/recovery/attached_arrays.cpp skips a second that has no first.

With `control`, no object is lost. The file is nearly all holes."""

import netCDF4
from lib import CONTROL, Site, main, say

import upwell


def story(site: Site) -> bool:
    cluster, backup = site.up(), site.top / "backup"
    with netCDF4.Dataset(path := site.files / "big.nc", "w", format="NETCDF3_64BIT_OFFSET") as file:
        file.set_fill_off()
        file.createDimension("time", None)
        file.createDimension("x", 1 << 20)
        sst = file.createVariable("sst", "f4", ("time", "x"))
        sst[0] = sst[1199] = 1
    upwell.attach_files(path, cluster, "sea", workers=1, progress=False)
    site.run("backup", backup)
    path.chmod(0o440)
    site.down()
    for place in (backup, site.dir / "archive") * (not CONTROL):
        (first,) = place.glob("manifests/*-0000000000000000")
        first.unlink()
    stores = {
        "the cluster": site.up(),
        "open_archive": upwell.open_archive(backup),
        "up --from": Site(site.top, "new").up("--from", backup),
    }
    failures = 0
    for name, store in stores.items():
        try:
            assert store["sea/sst"][0, 0] == 1
        except upwell.DataLoss as error:
            say(f"{name}: {error}")
            failures += 1
    return failures > 0


main(story)
