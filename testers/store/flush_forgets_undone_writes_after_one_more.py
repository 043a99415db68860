"""A `flush` succeeds although a recovery has undone the program's earlier writes, if it wrote once more in between.

A job writes steps 0 to 5, and flushes at its end. etcd is lost after step 2, and the operator recovers by the manual.
No call of the job fails, its flush returns, and steps 0 to 2 are fill.

It breaks O15, and recovery.md: "a `flush` raises `DataLoss` if the recovery has undone the write before it".
Cause: `RunAttempts` in src/client/write/write.cpp overwrites `unflushed_commit` with each commit, so a commit of the new
era hides the undone one. It must keep the last unflushed commit of each era.
With `control` nothing is written after the recovery, and the flush raises.
"""
from lib import *
import upwell
def story(site):
    site.found(3, checkpoint_interval="1h"); c = site.connect(timeout=60)
    a = c.create_array("a", (6, 4), "i4", chunks=(1, 4), fill_value=-1); c.flush()
    for step in 0, 1, 2: a[step] = step
    site.kill()
    for m in site.members: shutil.rmtree(site.dir("etcd", m))
    site.found_etcd(); say(site.command("recover", "--config", site.config).text)
    for m in site.machines: site.start("node", m)
    for step in () if CONTROL else (3, 4, 5): a[step] = step
    try: c.flush()
    except upwell.DataLoss as error: return say("the flush raised", error)
    say("the flush succeeded, and the array holds", got := a[:, 0].tolist())
    return got != list(range(6))
main(story)
