"""After `rebalance --copies 3`, `flush` and `close`, `recover` gives a cluster with two copies, and says nothing.

A backup made then has two copies too. `status` says safe, so nobody learns that any two machines can lose writes again.

It breaks K2 (three copies outlast two machines) and V14 (a flush brings the recovery point up to date).
Cause: `Checkpointer::IsRepair` in src/node/committer/checkpointer.cpp does not count a `homes` record that changes the
number of copies, so the flush has nothing to do. journal/bugs/recovery-forgets-a-drain.md was the same kind.
The control writes one cell before the flush.
"""
from lib import *
def story(site):
    site.found(5); c = site.connect(); a = c.create_array("a", (1, 24), "i4", chunks=(1, 1)); a[:] = 1
    site.run("flush"); say(site.run("rebalance", "--copies", 3).text)
    if CONTROL: a[:] = 1
    site.run("flush"); site.run("close")
    say(site.run("status", check=False).text[:200])
    site.kill()
    for m in site.members: shutil.rmtree(site.dir("etcd", m))
    site.found_etcd(); say(site.command("recover", "--config", site.config).text)
    for m in site.machines: site.start("node", m)
    t = site.run("status", "--wait=40s", check=False).text[:200]; say(t)
    return "three" not in t
main(story)
