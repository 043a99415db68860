"""Undoing a revert, after files were attached in place of the reverted steps, kills every node.

A dataset is imported and appended to. A revert takes the appended steps away, and `attach --append`
adds as many again. The user then undoes the revert. The committer dies of a segmentation fault, and
so does each successor when the client tries again, until no node is left. A restart brings them
back with nothing lost, and the same call kills them again.

Promises: U8 (a revert can be undone) and U11 (or else it is refused).
Cause: `RestoreArray` in src/log/revert.cpp reads `then.source->stop()` when the array has a source
now and the same shape as then, though it had no source then.

With `control`, the second file is imported instead."""

from lib import CONTROL, Site, main, say

import upwell


def story(site: Site) -> bool:
    cluster = site.up()
    options = {"workers": 1, "progress": False}
    first = site.netcdf("first.nc", [0, 1])
    upwell.import_files(first, cluster, "ocean", chunks={"time": 1}, **options)
    cluster["ocean/sst"][0] = -1
    upwell.import_files(site.netcdf("a.nc", [2, 3]), cluster, "ocean", append=True, **options)
    site.run("revert", "ocean", "--at", cluster.history("ocean")[-1].version)
    undo = cluster.history("ocean")[0]
    add = upwell.import_files if CONTROL else upwell.attach_files
    add(site.netcdf("b.nc", [2, 3], 100), cluster, "ocean", append=True, **options)

    say("the undo:", site.run("revert", "ocean", "--at", undo.version, check=False))
    code, text = site.run("status", "--wait=5s", check=False)
    say("status:", text.splitlines()[0])
    return code != 0


main(story)
