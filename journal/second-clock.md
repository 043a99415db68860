# A second clock for a member's lease

## The problem

A hypervisor may stop a guest's clocks while it is paused. A node then wakes with a lease that seems valid,
though the cluster has expelled it and gone on. With a library that hid a stop from `CLOCK_BOOTTIME`, 0.2.0
gave cells from before an acknowledged write in 4 of 7 runs.

## The options

| Option | Cost for each read on the fast path | Verdict |
| --- | --- | --- |
| A barrier, as with `lease = 0` | A trip to the committer and to etcd | A busy committer would set every reader's pace. |
| The shard's other member confirms | Two messages and a round trip, shared by those who wait | Safe, but it doubles the latency of small reads that nobody foresaw. |
| The client's clock checks the lease | None | It needs a starting point that is known to be good. |

The last two are used together. Only they were built.

Any member with a lease can confirm, not only the other one of that shard: its lease says that nobody who
is in good standing in its log has been left out yet. So one question serves all shards. The peer also gives
its last edit, because an edit is acknowledged once a silent member's lease has run out, expelled or not.

## What I got wrong

I first meant each answer to carry the node's time. But a node that has just woken would hand out its
stale time, and the next request would then agree with it. So a reading is given only after a peer's answer
or a barrier. It then ages by the eighth that covers the drift of clocks, which makes it last about three
seconds.

## A reader on the node's own machine

It is paused with the node, so its clock agrees with the stopped one, and the node sends no recall while it is paused.
One pause was then enough for a stale read, in the very set-up that the Slurm script makes. At first this was only documented.

The node now ignores such a reader's clock and lets it hold no cells, unless the whole cluster is on that machine. Cells are
still fetched ahead, but a read that has any of that node's is checked with it and its peer first. That cost was not timed.

An independent check of `e5f36ec` gave four nodes names of four machines, and saw no violation in 270,314 operations under 28 faults,
of which six stopped a node's clock and its readers' together. With one machine's name, which turns the rule off, seven such
pauses gave three violations.

## What is left

A container on the node's machine that has an address of its own is not recognised. Comparing the kernels' boot ids
in the hello would find it.

Cells that a reader already holds when a one-machine cluster gains its second machine keep their lease until they are read. And a
drained node, or one of 0.2.0, counts as another machine, which costs a one-machine cluster its readers' leases.
