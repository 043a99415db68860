"""A handle that is idle through `recover --from` and a later plain `recover` goes on, and reads cells older than its own flushed ones.

It needs a cluster that was recovered once between the backup and the client's connecting.

It breaks W24: an old handle cannot act on a cluster "that was restored to an earlier time".
Cause: the restore begins era 1 a second time, so `restored_era` is 1, as is the client's era. `CheckSameCluster` in
src/wire/handshake.cpp asks `restored_era > known.era`. It needs the restored life's id, or the list of lives.
The control leaves out the last recovery, and the handle is refused.
"""
from lib import *
import upwell
def story(site):
    c = site.up(); c.create_array("a", (0, 2), "i4").append([1, 1]); site.run("backup", site.top / "bk")
    def recover(*more):
        site.run("flush"); site.command("down", "--dir", site.home)
        if more: shutil.rmtree(site.home / "archive"); (site.home / "archive").mkdir(mode=0o700)
        site.command("recover", "--dir", site.home, "--discard-etcd", *more); site.command("up", "--dir", site.home)
    recover()
    a = site.connect(timeout=5)["a"]; a[0] = 5; a.append([6, 6]); site.run("flush"); say(a[:].tolist())
    recover("--from", site.top / "bk")
    if not CONTROL: recover()
    try: got = a[:].tolist()
    except upwell.Error as e: say(repr(e)); return False
    say("the old handle, which flushed [[5, 5], [6, 6]], reads", got); return True
main(story)
