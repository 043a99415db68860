"""`restore` cannot bring back a group with a name of 1,004 bytes below it, or an array with attributes at their limit.

It breaks V5 and M1 (up to the limits, it works). Cause: `Restore` in src/recovery/restore.cpp builds the copy under a
longer name in `.staging`, and its last commit adds `upwell:kept` to the attributes. The second leaves its copy behind.
The control makes both 100 bytes shorter.
"""
from lib import *
import upwell


def story(site):
    cluster, less = site.up(), 100 * CONTROL
    cluster.create_array("deep/" + "/".join(["x" * 199] * 5)[: 999 - less].rstrip("/"), 3, "i4")[:] = 1
    array = cluster.create_array("full", 3, "i4")
    for size in range(2**19, 0, -1):
        with contextlib.suppress(upwell.LimitExceeded):
            array.attrs["text"] = "x" * (size - less)
            break
    site.run("backup", site.top / "backup")
    codes = []
    for name in ("deep", "full"):
        cluster.delete(name)
        done = site.run("restore", site.top / "backup", name, check=False)
        say(done.text)
        codes.append(done.returncode)
    return any(codes)


main(story)
