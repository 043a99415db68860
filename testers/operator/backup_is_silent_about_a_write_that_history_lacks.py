"""A backup succeeds in silence though it lacks an acknowledged write that history holds.

Both nodes of a write are down, and its array is deleted by mistake. `upwell backup` without `--allow-missing` exits with 0
and names nothing. In a cluster made from it, the moment before the delete gives `DataLoss`, so the delete cannot be undone,
while `upwell lost` says "Nothing is lost" (W14 of admitted.md).

It breaks V1 (a backup has every write that was acknowledged before it began) and V3 (it fails if cells are missing).
Cause: `MissedPieces` in src/log/state/missed_pieces.cpp leaves moments out, and `CheckNoWriteIsAwaited` and `NoteLostCells`
in src/recovery use it for the report as well as for the verdict.
The control flushes before the nodes stop.
"""
from lib import *
import itertools, upwell


def story(site):
    site.found(4, checkpoint_interval="1h", shards=12)
    array = site.connect().create_array("a", (1, 48), "i4", chunks=(1, 1))
    for value, pair in enumerate(itertools.combinations(site.machines, 2), 2):
        array[:] = value
        if CONTROL:
            site.run("flush")
        site.kill(*(("node", m) for m in pair))
        if CONTROL or within(15, lambda: "only on the disk" in site.run("lost", check=False).stdout):
            break
        for m in pair:
            site.start("node", m)
        site.run("status", "--wait=60s")
    site.connect().delete("a")
    done = site.run("backup", site.top / "backup", check=False)
    say(done.returncode, done.text)
    if done.returncode or len(done.text.splitlines()) > 1:
        return False
    copy = Site(site.top / "copy")
    cluster = copy.up("--from", site.top / "backup", timeout=5)
    say("lost says:", copy.run("lost", check=False).text)
    try:
        return not (cluster.open("a", at=cluster.history("a")[0])[:] == value).all()
    except upwell.DataLoss as error:
        say(repr(error))
        return True


main(story)
