# One old disk under a site's own etcd still gave stale answers

**Suspected** by the model that fixed [the old disk](one-old-disk-loses-a-write.md), and reproduced by another in the simulator. A tester, also a model, found the last row on real processes.

A site's etcd elects a leader from one old disk and one member that lagged, and asks nobody. So the nodes' checks are all there is.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A paused node woke alone on the old log, and denied an acknowledged commit. | It compared the log only with the pulses. A commit with three bookmarks needs none, and an archive that was away passed. | It also hears other nodes that kept running, and how far they have read. `GapCheck` has the rule. |
| The node with the old disk started on the old log, while the others ran but had yet to reach etcd again. | Their word that they run was enough, although they had checked nothing. | A witness says how far it has read, and the starting node stops if the log is shorter. One that is out of touch does not say that it runs. |
| A new or long-gone node gave the third bookmark, although no start would wait for it. | A committer that had restarted took all nodes for known. | Arrivals follow from the log, also as it is replayed. |
| With the archive away and one of four machines down, a reboot of 15 s stopped all commits. | That machine became long gone, and only a pulse ends that. | A node is long gone only if it has also missed a pulse. |

**What we did not build.** The rule for a start, all machines but one, would be a proof after a pause too. But every node is out of touch after an election in etcd that takes 2 s,
so the loss of a rack with etcd's leader would stop the cluster. A third of the machines must answer, or most without the archive. With up to four machines that is the same proof.
The members of `upwell etcd` bring their own proof, so their nodes ask nobody.

**Cost.** With a site's etcd, a node that was out of touch for twice `failure_timeout` waits if it is nearly alone. Its log names the way on.

**Left.** With a site's etcd on five or more machines, a third of them may miss a commit together, and wake while all that noted it are away. A pause that stops the clock goes unnoticed.
A machine that was long gone before the archive went away gives no spare bookmark until that is back: an old disk may have excused it.

**Tests.** `OldDiskOfASite.*`, `LateWitness.*` and `OldLogAndPause.TheNodeThatWakesWithoutTheArchiveWaitsForIt`. `…TheNodeWhoseLogHasGrownPastTheLostPulses…` stops the node's clock, since a node that notices its pause lets no old log grow.

Such an etcd also overrules its third member, which [lost writes](sites-etcd-lost-the-newest-log.md).
