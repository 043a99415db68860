"""`repair` loses flushed cells for good, also of an unrelated array, though no pack is missing.

A window drops steps, and the model restarts from them. The rerun leaves one chunk of such a step as fill. Later both
copies of the shard's index pages are lost, and nothing else. `upwell repair` says that "so was a pack", and one chunk step
in 32 of every array in the shard gives `DataLoss`. Running it again does not help, and there is no object to restore.

It breaks V13 and V8, and docs/recovery.md: `repair` "rebuilds the index from the packs", and needs more only "if packs
are missing too".
Cause: the drop frees the chunk's row, but its old image stays in a pack that others keep alive. So `HasBlock` in
src/tiers/archive/shard_update.cpp finds nothing to hide, and the rerun's image of fill gets no tombstone. The pack that
names it is collected. The rebuild then takes the old image for the newest, and the census rejects the whole bucket.
A fix to try: give a tombstone to each image of fill of an array that has `reverted_at`.
In the control, the rerun has values in that chunk.
"""
from lib import *
import re, numpy as np, upwell


def is_pages(path):
    """A pack ends with a reference to itself."""
    plain = re.fullmatch(r"[0-9a-f]+-[0-9a-f]{16}", path.name)
    return plain and bytes.fromhex(path.name[-16:])[::-1] not in path.read_bytes()[-96:]


def story(site):
    cluster = site.up("--shards=1", "--checkpoint-interval=1h")
    cells = np.random.default_rng(0).integers(1, 2**31, (96, 200), "i4")
    other = cluster.create_array("other", cells.shape, "i4", chunks=(1, 200))
    other[:] = cells
    run = cluster.create_group("run")
    run.create_array("time", 0, "int64", dims="time", attrs={"units": "hours since 2027-01-06"})
    run.create_array("u", (0, 4), "i4", dims=("time", "x"), chunks=(1, 2), fill_value=-1)
    if "nohistory" in sys.argv:
        run.keep_history(None)

    def go_on(hours, values):
        for hour in hours:
            run.append({"time": hour, "u": values})
        if "nohistory" not in sys.argv and "nopurge" not in sys.argv:
            cluster.purge("run")  # As a day's wait would.
        cluster.flush()
        time.sleep(2)

    go_on(range(4), [1] * 4)
    run.retain(steps=2)
    go_on([4], [1] * 4)
    run.retain(None)
    run.unpublish(0)
    go_on([0], [9] * 4 if CONTROL else [9, 9, -1, -1])
    run["u"][0, :2] = 8
    go_on([1], [7] * 4)
    go_on([2], [7] * 4)
    assert site.run("lost").text == "Nothing is lost."
    site.run("evict", "--tier=disk")
    site.command("down", "--dir", site.home)
    for path in list(filter(is_pages, (site.home / "archive/shards/0").iterdir())):
        path.unlink()
    site.command("up", "--dir", site.home)
    site.run("repair", check=False)
    time.sleep(5)
    say(site.run("repair", check=False).text)
    try:
        return not np.array_equal(other[:], cells)
    except upwell.DataLoss as error:
        say(repr(error))
        return True


main(story)
