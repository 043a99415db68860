# A committer that could not call other nodes kept its role

**Found** on 0.5.0 by a tester, which was a model.

**How it showed.** A firewall dropped the answers to one machine's calls, while others could still call it. On the committer's machine, all overwrites and appends failed for as long as that lasted.

**Cause.** A committer was judged only by its answers. But each commit needs its own calls, for bookmarks and notes.

**Fix.** The committer already probes three nodes. If two of them stay silent for four timeouts, although their heartbeats arrive and no other observer misses them, it hands over. It is then expelled like any node with that fault.
One silent node is not enough, since the fault may be that node's, and commits go on without it.

**Cost.** In the tester's script no call of 2,375 failed, and the longest took 4.6 s.

**Test.** `CommitterThatCannotCallOut.HandsOver`.
