"""`restore` succeeds with half a copy if `.staging` is cleared while it runs.

The manual says to delete what a killed restore has left in `.staging`. If that is done while
another restore runs, and falls between two of its arrays, that restore makes the hidden groups
again, without their attributes, and goes on. It exits with 0, counts all arrays, and gives the name
to a group that lacks the earlier ones. Other tries fail, as they should.

Promise: V5 (the name appears only when the copy is whole).
Cause: `Restore` in src/recovery/restore.cpp goes by names, and `CreateArray` makes missing groups
(`Claim`, src/log/edits.cpp). The last commit has no condition on the arrays that were copied.

With `control`, nothing is deleted."""

import random
import subprocess
import time

from lib import BINARY, CONTROL, Site, main, say

COUNT = 60


def story(site: Site) -> bool:
    cluster, backup = site.up(), site.top / "backup"
    cluster.create_group("run").attrs["title"] = "waves"
    for number in range(COUNT):
        cluster.create_array(f"run/v{number:02}", (4,), "int32")[:] = 1 + number
    site.run("backup", backup)
    for attempt in range(3 if CONTROL else 40):
        name = f"copy{attempt}"
        words = [BINARY, "restore", backup, "run", "--as", name, "--cluster", site.address]
        with subprocess.Popen(words) as restore:
            while (
                restore.poll() is None and "v05" not in site.run("ls", ".staging", check=False)[1]
            ):
                pass
            time.sleep(random.uniform(0, 0.02))
            if not CONTROL:
                site.run("delete", ".staging", "--recursive")
        if restore.returncode == 0 and (found := len(list(cluster[name]))) != COUNT:
            say(f"try {attempt}: the copy has {found} arrays, and", dict(cluster[name].attrs))
            return True
    return False


main(story)
