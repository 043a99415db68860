"""A backup that fails while it frees an expired moment frees nothing when it is run again, and says nothing.

Cause: `Publish` in src/recovery/backup.cpp frees only if `kept.has_expired`, and the moment went in the run that failed.
With `control`, the first run does not fail. With `old`, the release is 0.7.0.
"""
import os, sys
import s3lib as lib
import numpy as np
from s3lib import say
if "old" in sys.argv: lib.BINARY = os.environ["UPWELL_LAST_RELEASE"] + "/build/upwell"
def story(s):
    c = s.up("--shards=2"); rng = np.random.default_rng(0)
    big = c.create_array("big", (16, 2**18), "int32", chunks=(1, 2**18)); big[:] = rng.integers(1, 2**31, big.shape, "int32")
    s.run("backup", "s3://backups/b", "--keep=1"); full = s.s3.size("backups/"); c.delete("big"); c.purge("big")
    if not lib.CONTROL: s.s3.refuse = lambda m, key, b: m == "DELETE" and key.startswith("backups/b/shards/") and "probe" not in key and lib.refusal(403, "AccessDenied")
    say(s.run("backup", "s3://backups/b", "--keep=1", check=False)); s.s3.refuse = lambda *_: None
    for _ in range(2): say(s.run("backup", "s3://backups/b", "--keep=1"), s.s3.size("backups/"), "of", full)
    return s.s3.size("backups/") > full / 2
lib.main(story)
