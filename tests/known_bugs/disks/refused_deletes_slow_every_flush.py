"""While S3 refuses deletes, each recovery point and each flush takes longer than the last, without
bound.

The manual says only that the archive grows. But every listing leaves a probe that cannot be
removed, and every later listing of that folder tries to remove all the earlier ones, one after
another. The committer lists `recovery/` for each point. Each request takes 100 ms here. The
control allows deletes.
"""

import statistics
import time

import lib
from lib import say


def story(c):
    s3 = lib.S3()
    c.found(3, s3=s3, checkpoint_interval="2s", shards=3)
    a = c.connect().create_array("a", (4,), "int32")

    def hook(machine, method, key, act):
        time.sleep(0.1)
        return (
            lib.s3_error(403, "AccessDenied") if method == "DELETE" and not lib.CONTROL else act()
        )

    s3.hook = hook
    took, end = [], time.monotonic() + 130
    while time.monotonic() < end:
        a[:] = len(took) + 1
        began = time.monotonic()
        assert c.run("flush").returncode == 0
        took.append(time.monotonic() - began)
    say("seconds for each flush:", [round(one, 1) for one in took])
    say("probes in the bucket:", sum("probe" in key for key in list(s3.objects)))
    return statistics.median(took[-3:]) > 2.5 * statistics.median(took[:3])


lib.main(story)
