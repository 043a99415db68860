# A second layout is a hidden array, and the log says which steps it covers

**Problem.** One cold point series loaded every map of the array. No prefetcher hides that many bytes.

**The copy** is an ordinary array, named below the original. Rights, renames, deletes, snapshots, handoff,
write-back, scrub and backup then need no new code. The sketch had it skip the journal and the second copy, since
it can be rebuilt. That would have halved the cost of building, but it needs a second way into a shard's root,
and a rule for uncovering steps whose only copy died. It was not built.

**Freshness** was the hard part. A write is staged only on the nodes of the original's chunks, so a node that
holds the copy's has no intent to warn it, and its fast path would be stale. These were compared by argument.

| Option | Against |
| --- | --- |
| Stage every write on the copy's nodes too | Every step would touch every shard, and the model would pay for the readers. |
| Each node passes a barrier and checks the cover | New rules for `lo` and `hi` in the node's read path, and the client must still learn the cover to plan. |
| The client checks the cover after reading | It needs a way to see that a step was uncovered and covered again meanwhile. |
| **The client asks for the cover, then reads both layouts at that version** | One round through the log for each such read. |

The last needs no change to how nodes answer, and a snapshot is the same case with its version given.

**Claims.** A builder reads steps and writes them later, and a deposed one may write much later. So it first
claims its steps in the log. Writes to the copy are refused without the newest claim, and a write to the original
takes its steps out of the claim. `edit::Watch` was not enough: it fails on a write to any step, so an array that is
being written would never get its layout.

**Slabs.** With 512 steps of 1 MiB maps and 16 MiB to work in, slabs of all 512 steps would read each map 32
times. Cutting the steps too brings that to 6, for 6 pieces in each new chunk.

**The tail.** Adding each step to the layout as it came would upload each of its chunks 512 times. Steps are added
an eighth of a chunk at a time, which uploads it 4.5 times, or sooner where that averages under 1 MiB/s.

**Losses.** The simulator found that a builder writes after the operator's last flush, so a restart on empty disks
lost writes that nobody had made. A lost write to a copy now uncovers its steps, and the builder makes it again.

The simulator catches four planted bugs: a write that leaves its steps covered, a claim that covers steps written
under it, a reader that trusts the cover that it last heard of, and one that takes the cells at another version.
