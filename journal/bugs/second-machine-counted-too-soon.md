# A cluster that had just gained its second machine lost a write

**Admitted** in [the design](../witnesses.md), and reproduced in the simulator by a model.

**How it showed.** A second machine joined while the archive was away, and a commit was acknowledged. The first machine then went back to a snapshot from before the join, and started alone, without the commit.

**Cause.** The bookmarks of both machines counted at once. But the older log names only one machine, so its start waits for no other.

**Fix.** From the record that gives a formed cluster its second machine, only a pulse witnesses a commit, until one has followed. The older log is then refused by the archive.
An earlier try had stopped a test that takes the archive away at that moment. Founders are no such case, since no commit comes before the first homes, and with them left out no simulated story changed.

One test of real processes then failed. It took the archive away as soon as `status` called the newcomer up, which could be 2 s before the next regular pulse. So the committer now asks for that pulse at once, and the newcomer shows as joining until it is there.

**Cost.** The first commits after such a join wait for one pulse, and fail if the archive is away. The same holds after a recovery.

**Tests.** `RegroupedMachines.OneThatHas*`, which fail with the planted bug `count-new-second-machine`.
