"""One copy of one manifest gives 500. Every backup fails, also with `--allow-missing`, though its twin is sound.

Nothing mends the copy, so no array of the cluster can be backed up. A pack, a page or a recovery point that gives 500 only
costs a backup 10 s. The same sickness in a backup fails `up --from`, and so by reading `recover --from` (matrix.py from 500).

It breaks P1 (any one object may be missing or damaged), V3, and docs/internals/operating.md: `backup` treats "an object for
which S3 keeps giving errors while others can be read" as damaged.
Cause: `CopyManifests` in src/recovery/attached_arrays.cpp turns to the twin only if `IsLoss`, and a 500 is `kUnavailable`.
`ManifestKeeper::Scrub` in src/node/source/manifest_keeper.cpp has the same test, so it never stores the copy again.
With `control`, the copy is missing instead.
"""
import numpy as np, s3lib as lib, upwell, xarray as xr
from s3lib import say


def story(s):
    (src := s.top / "src").mkdir()
    xr.Dataset({"u": (("time", "x"), np.ones((4, 4)))}).to_netcdf(src / "a.nc")
    cluster = s.up("--shards=1", f"--sources={src}", "--scrub-period=10s")
    upwell.attach_files(str(src / "a.nc"), cluster, "g")
    cluster.flush()
    bad = s.s3.names("archive/a/manifests/", r"\.copy$")[0]
    s.s3.sick = lambda key: key == bad and ("away" if lib.CONTROL else "500")
    codes = []
    for flags in ([], ["--allow-missing"], ["--allow-missing", "--no-flush", "--quick"]):
        code, text = s.run("backup", s.top / "backup", *flags, check=False)
        say(flags, code, text[:200])
        codes.append(code)
    return any(codes)


lib.main(story)
