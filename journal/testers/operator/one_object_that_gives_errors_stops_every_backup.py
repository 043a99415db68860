"""One pack of a backup for which S3 keeps answering 500 makes every later backup fail.

The cluster's archive has the pack, and storing it again would mend it. A missing or damaged pack is
mended in that way, and so is one with a bad sector in a directory. `--quick` gets past it unmended.

Promises: P4 (such an object counts as damaged) and V2 (a second run copies what is damaged).
Cause: `ShardCopier::Read` in src/recovery/shard_copier.cpp takes only `kIoError` from the
destination for damage, and S3's errors come as `kUnavailable`.

With `control`, the pack is missing instead."""

import numpy as np
from bucket import Buckets, Reply, refusal
from lib import CONTROL, Site, main, say


def story(site: Site) -> bool:
    s3, cluster = Buckets(), site.up()
    cells = np.random.default_rng(0).integers(1, 2**31, (32, 32768), "int32")
    cluster.create_array("sea", cells.shape, "int32", chunks=(1, 16384))[:] = cells
    site.run("backup", "s3://backups/b")
    packs = [key for key in s3.names("backups/") if "parity" not in key]
    bad = {max(packs, key=lambda key: len(s3.objects[key]))}

    def fail_until_stored(method: str, key: str) -> Reply | None:
        if method == "PUT":
            bad.discard(key)
        return refusal(500, "InternalError") if key in bad else None

    if CONTROL:
        del s3.objects[bad.pop()]
    s3.intercept = fail_until_stored
    for _ in range(2):
        say(done := site.run("backup", "s3://backups/b", check=False))
    return done[0] != 0


main(story)
