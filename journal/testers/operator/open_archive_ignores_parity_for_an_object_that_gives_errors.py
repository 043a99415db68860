"""`open_archive` fails on one pack for which S3 keeps answering 500, although parity has its cells.

The first read fails after 30 s, and a second succeeds. `restore` gets the cells at its first try.

Promises: P3 and P4, and docs/recovery.md: reading with no cluster uses parity too, and "An object
for which S3 keeps giving errors while others can be read is treated alike".
Cause: `OpenMoment` in src/cli/moment_option.cpp opens S3 with a command's patience of 30 s, also
for the viewer's nodes. So to `HungReads` (src/node/archive/hung_reads.cpp) the object only hangs,
until the read's own 30 s are over.

With `control`, the pack is missing instead."""

import numpy as np
from bucket import Buckets, refusal
from lib import CONTROL, Site, main, say

import upwell


def story(site: Site) -> bool:
    s3, cluster = Buckets(), site.up()
    cells = np.random.default_rng(0).integers(1, 2**31, (32, 32768), "int32")
    cluster.create_array("sea", cells.shape, "int32", chunks=(1, 16384))[:] = cells
    site.run("backup", "s3://backups/b")
    packs = [key for key in s3.names("backups/") if "parity" not in key]
    bad = max(packs, key=lambda key: len(s3.objects[key]))
    if CONTROL:
        del s3.objects[bad]
    else:
        s3.intercept = lambda _, key: refusal(500, "InternalError") if key == bad else None
    array = upwell.open_archive("s3://backups/b")["sea"]
    for failures in range(2):
        try:
            assert np.array_equal(array[:], cells)
            say(f"read after {failures} failure(s)")
            return failures > 0
        except upwell.Unavailable as error:
            say(error)
    return True


main(story)
