"""A doubled slash in an S3 address lets `backup` write into another cluster's archive.

SeaweedFS tidies the paths of keys, but not the prefix of a listing. So `s3://archive/cluster//`
looks empty, and the backup stores its marker there before it fails, with a message about standing
still. The cluster that owns the archive then archives nothing: it "belongs to another cluster".
A backup to any address with `//`, `/./` or `/../` fails with that message. This takes two slips.

Promise: V3 (backup refuses a cluster's archive).
Cause: `OpenS3Archive` in src/host/services/s3_archive.cpp takes any prefix, and
`BackupLock::Acquire` does not check that a listing shows its own lock before others are written.

With `control`, the address ends with one slash. It needs `weed`."""

import sys
import time

from lib import CLEANUP, CONTROL, Site, main, say


def story(site: Site) -> bool:
    sys.path.append("benchmarks/support")
    from s3_server import running_s3

    place = CLEANUP.enter_context(running_s3(site.top / "s3"))
    array = site.up(f"--archive={place}").create_array("sea", (4,), "int32")
    site.run("flush")
    (other := Site(site.top, "other")).up().create_array("air", (4,), "int32")[:] = 1
    say(other.run("backup", place + ("/" if CONTROL else "//"), check=False))
    array[:] = 2
    time.sleep(10)
    say(*(status := site.run("status")[1]).splitlines()[:3])
    return "belongs to another cluster" in status


main(story)
