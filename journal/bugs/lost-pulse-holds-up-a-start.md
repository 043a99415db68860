# Nodes never started if the archive had lost its latest pulse

**Found** by the simulator's seed 192.

**Cause.** All nodes stopped before the committer had [stored the pulse again](lost-latest-pulse.md), and a disk was in doubt. So the start needed the archive, which passed for an older copy, and only a committer would have mended it.

**Fix.** A node that waits for the archive mends the pulse itself, with the same checks. `Pulses.ALostOneHoldsUpNoStartThatNeedsTheArchive` tests it. Members of `upwell etcd` that wait without one of them cannot do so, since they cannot read the log.
