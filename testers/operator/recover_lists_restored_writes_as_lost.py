"""`recover --from` tells the operator to write regions again that it has restored, if the cluster was ever recovered before.

Nothing is lost in either recovery. The second lists every write in the journals that the first set aside.

It breaks V16: the report "lists the regions that were not restored".
Cause: a backup has no point of an earlier era, so `FindLostWrites` in src/recovery/recovery_losses.cpp judges that era's
pieces by an empty `LogState`. The control leaves out the first recovery.
"""
from lib import *


def story(site):
    def recover(*more):
        site.command("down", "--dir", site.home)
        if more:
            shutil.rmtree(site.home / "archive")
            (site.home / "archive").mkdir(mode=0o700)
        text = site.command("recover", "--dir", site.home, "--discard-etcd", *more).text
        site.command("up", "--dir", site.home)
        return text

    site.up().create_array("a", 4, "i4")[:] = 1
    site.run("flush")
    assert CONTROL or "Neither" in recover()
    site.run("backup", site.top / "backup")
    say(text := recover("--from", site.top / "backup"))
    assert (site.connect()["a"][:] == 1).all()
    return "Neither" not in text


main(story)
