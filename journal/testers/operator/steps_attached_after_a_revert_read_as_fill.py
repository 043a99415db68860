"""Files that are attached where a revert took steps away read as fill.

A dataset is imported, and a wrong file is appended. A revert takes its steps away. The right file
is then added with `attach --append`, which succeeds. Its times are there, but all its cells read as
missing, also after a flush, in a backup and in a restored copy.

Promises: B4 (a read after an acknowledged change returns its data), and docs/files.md ("Attached,
imported and written steps may follow each other", with exactly the values that an import gives).
Cause: a revert clears the added steps (`PlanArray`, src/log/revert_plan.cpp), and the images of
fill that this leaves beyond the array's end lie on top of any later source. `RestoreArray` in
src/log/revert.cpp knows that, but guards only arrays that have a source already.

With `control`, the right file is imported instead."""

from lib import CONTROL, Site, main, say

import upwell


def story(site: Site) -> bool:
    cluster = site.up()
    options = {"workers": 1, "progress": False}
    first = site.netcdf("first.nc", [0, 1])
    upwell.import_files(first, cluster, "ocean", chunks={"time": 1}, **options)
    cluster["ocean/sst"][0] = -1  # A mistake.
    wrong = site.netcdf("wrong.nc", [2, 3], 900)
    upwell.import_files(wrong, cluster, "ocean", append=True, **options)
    say(site.run("revert", "ocean", "--at", cluster.history("ocean")[-1].version)[1])
    add = upwell.import_files if CONTROL else upwell.attach_files
    add(site.netcdf("right.nc", [2, 3, 4]), cluster, "ocean", append=True, **options)

    seen = {"at once": cluster["ocean/sst"][:, 0].tolist()}
    site.run("backup", site.top / "backup")
    site.run("evict", "--tier=disk")
    seen["from the archive"] = site.up()["ocean/sst"][:, 0].tolist()
    site.run("restore", site.top / "backup", "ocean", "--as=copy")
    seen["restored"] = cluster["copy/sst"][:, 0].tolist()
    say(seen)
    return any(cells != [0, 1, 2, 3, 4] for cells in seen.values())


main(story)
