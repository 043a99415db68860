"""A part of a restored copy that is deleted and reverted is no longer kept, and a window frees it.

An ensemble is restored as `checked`, which is then replaced by another group of that name. One
member is reverted, and renamed into the live ensemble. Its window frees the restored steps at the
next publish.

Promise: G11, and the rule "What is marked as kept stays kept, wherever it moves".
Cause: the mark is on the copy's top group alone. `RestoreGroupsAbove` in src/log/revert.cpp leaves
the present parent as it is, and `CarryKeptMarks` in src/log/kept.cpp serves only what is renamed.
With `control`, `checked` is only deleted.
"""

import lib


def shows_bug(cluster, folder):
    first = lib.new_run(cluster, "ensemble/m0", range(8))
    lib.new_run(cluster, "ensemble/m1", range(8))
    cluster["ensemble"].set_members("m*")
    lib.command(cluster, "backup", folder / "backup")
    cluster["ensemble"].retain(2)
    lib.command(cluster, "restore", folder / "backup", "ensemble", "--as", "checked")
    cluster.delete("checked")
    if not lib.CONTROL:
        cluster.create_group("checked")
    cluster.revert("checked/m1", at=cluster.history("checked")[0])
    cluster.rename("checked/m1", "ensemble/m2")
    lib.add(first, [8])
    freed = cluster["ensemble/m2/sst"].dropped
    print("steps that the restored member has lost:", freed)
    return bool(freed)


lib.main(shows_bug)
