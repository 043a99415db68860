"""The cluster deletes the only copy of acknowledged cells, because one empty object was out of sight for two seconds.

Reads of some packs fail for a while, and a few cells of their chunks are corrected. Write-back archives those as
remnants, whose other cells stay in the old packs. No index names those packs then. Only the empty object `hold-*` keeps
them, and it is stored once. If one listing lacks it after history has ended, the collector deletes the packs. When the
archive is well again, the chunks give `DataLoss` for good.

Promises: B15 and B5 (it never destroys data by itself), P1 (any one object may be missing), V10.

Cause: `ArchiveIndex::FindGarbage` in src/tiers/archive/archive_index.cpp takes holds from the listing alone.
`Collector::Collect` does not pass it the bases that the log lists in `lost`.

With `control`, the hold stays in sight.
"""

import time

import lib
import numpy as np
from lib import read, say, until, within


def story(s):
    cluster = s.up("--shards=1", "--checkpoint-interval=1s", timeout=15)
    sea = cluster.create_array("sea", (4, 2**16), "int32", chunks=(1, 2**16))
    sea[:] = cells = np.random.default_rng(0).integers(1, 2**31, sea.shape, "int32")
    cluster.flush()
    cluster.evict("disk")
    packs = s.s3.packs()
    unreadable = lambda method, key, body: method == "GET" and key in packs and lib.refusal(500, "InternalError")
    s.s3.refuse = unreadable
    say("reads of", len(packs), "packs give 500")
    sea[:, 0] = cells[:, 0] = 7
    s.run("flush", "--timeout=90s")
    hold = s.s3.names("archive/", "/hold-")
    say("a correction of four cells is archived, with", hold)
    if not lib.CONTROL:
        s.s3.sick = lambda key: key in hold and "away"
    cluster.purge("sea")  # As `upwell lost` advises. History ends by itself after a day.
    cluster.flush()
    within(40, lambda: not set(packs) & set(s.s3.packs()))
    say(len(set(packs) - set(s.s3.packs())), "of those packs were deleted")
    s.s3.sick, s.s3.refuse = (lambda key: None), (lambda *_: None)
    say("the archive is well again")
    within(40, lambda: s.status()["healthy"])
    got = read(sea)
    say("a read gives", "the cells" if np.array_equal(got, cells) else repr(got))
    say(s.summary()[:200])
    return not np.array_equal(got, cells)


lib.main(story)
