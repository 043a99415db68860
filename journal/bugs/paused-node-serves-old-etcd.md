# A node that was paused while etcd was put back served old cells

**Found** in the work on 0.4.0 by a tester, which was a model.

**How it showed.** The other nodes stopped, as they should. The paused one woke, took over alone, gave old cells and acknowledged edits, for as long as it ran.

**Cause.** Only a node that started asked witnesses and the archive. A running one only checked that the log was as long as its own copy.

**Fix.** After two failure timeouts without a barrier, a node checks the log against the archive's pulses before a barrier from etcd counts, and before
it appends. If the archive does not answer, it goes on and checks later. A pause that stops the clock leaves no gap, so a new committer checks too, and so does one
that has expelled most of the nodes. The first fix lacked the latter, and a committer that had been frozen then went on for good.

**Rejected.** A roll call after each gap, as at a start. With a rack down, or two dead machines of a hundred, any stall of etcd would then stop the cluster.

**Cost.** After an outage of etcd, the first barrier waits for one listing of the archive, for at most two failure timeouts.

**Tests.** `OldLogAndPause.*`.

**What remains.** Such a node serves until its later check if the archive is away or its clock was stopped. It never learns of it if the lost part of the log
is too short to hold a pulse, which comes every 2 s. Until then it sees just what the last survivor of a cluster sees, and that one must serve reads.
That is beyond the promises, and docs/recovery.md describes it.
