# Parity in the archive

**The problem.** An archived chunk had one durable copy, so one bad object lost cells. 0.4.0 read the archive's copy before it evicted a cached one.
That protected only cached chunks, left [a hole](bugs/last-copy-evicted.md), and caused [bugs of its own](bugs/eviction-checks-hold-others-up.md).
Index pages, manifests and recovery points already had two copies. But one missing object of pages still stopped a backup and `recover`, and a missing marker stopped everything.

## The design

A set is up to 12 packs of one shard, and one object with their XOR. [The format](../docs/internals/formats.md#parity) has the details.

- **Members are ordinary packs.** The index, its rebuild, compaction and sound reads know nothing of sets.
- **The parity's name lists its packs.** So the collector decides from the listing that it takes anyway, and a reader finds a set with no index.
- **A read rebuilds only its block,** from the same range of the other objects, and the block's seal proves it. Waiting for a whole pack could mean 768 MiB of reads.
  The pack is rebuilt in the background, and stored only if its checksum matches.
- **One planner** serves old packs, lost parity, sets that are partly dead, sets that are too small, and backups. A new set is always stored before the collector lets the old one go.
  Sets are ranked in a way that does not depend on what is live. Otherwise two owners with different roots could each delete the set that the other relied on.
- **The scrub reads whole objects.** Damage in dead bytes or in the parity harms no cell, but would spoil the next rebuild.
- **No level is needed.** 0.4.0 ignores names that it cannot parse. It may delete a dead member, and the next upgraded owner then makes a new set.

| Option | Why not |
| --- | --- |
| Stripe each pack over eight objects, behind `Archive` | It is the simplest to collect. But a block either straddles two objects or needs holes, and all older packs would be written again. Not built. |
| Sets in the index's tree of packs | A new format and a level, and a rebuild of the index would have to find the sets without it anyway. Not built. |
| Reed-Solomon, with ISA-L | One parity object is XOR, and the compiler vectorises that. |
| Compact a set as a whole | It reads and writes the survivors. A smaller set only reads them. Not built. |
| Add parity after the root is logged | Pieces are released on the root's word, so cells would have one copy meanwhile. |
| Copy the source's parity into a backup | Its sets may hold dead packs, which the backup would then need. So a backup reads its new packs once more. |

## What it costs

Three local nodes with 512 MiB each and 64 shards wrote random cells to a directory. These are single runs on a busy machine, so no times are given.
Bytes are those uploaded for each of the user's. Each put is one request on S3.

| Load | Bytes in 0.4.0 | Now | Puts in 0.4.0 | Now |
| --- | --- | --- | --- | --- |
| 1 GiB in chunks of 2 MiB | 1.00 | 1.15 | 358 | 700 |
| 1 GiB in chunks of 128 KiB | 1.00 | 1.15 | 414 | 1,291 |
| 512 MiB in chunks of 2 MiB, flushed after each 16, so one at a time for a shard | 1.00 | 2.09, and 1.44 stay after joining | 801 | 1,081 |

192 MiB that 0.4.0 had written got 9.4% of parity. A sound read fetches the same bytes as before, and an eviction fetches none.

**The aim of 15% is missed where a shard's write-back has few chunks.** In the simulator, 160 MiB went to an archive of 1 MiB/s behind full journals. That took 160 s before.
"Slice" is how long one was allowed to take in order to fill a set.

| Least pack | Slice | Chunks of 64 KiB | Chunks of 512 KiB | Their longest write |
| --- | --- | --- | --- | --- |
| 256 KiB | 2 s | 192 s | 252 s | 8.1 s |
| 128 KiB | 2 s | 182 s | 252 s | 8.1 s |
| 64 KiB | 2 s | 182 s | 252 s | 8.1 s |
| 128 KiB | 6 s | 180 s | 259 s | 13.1 s |
| 128 KiB, and no joining of sets during write-back | 4 s | 180 s | 235 s | 8.2 s |
| The same (chosen) | 2 s | 182 s | 240 s | under 8 s |

We guessed that longer slices would cure it, but they mostly stalled the writers. So a slice waits for seven chunks only while there is no backlog. The first version also joined small
sets while the archive was the bottleneck. The real cure is sets that span shards, which would tie the shards' collection together. It was not built.

## Between the upgrade and parity

Older packs are then as safe as the uncached ones were in 0.4.0. Owners start on them at once, without waiting for the level, and `status` counts them. A pack that is found
damaged never enters a set, or parity would later put the damage back over a restored object. Its bad images come from the caches, and its sound ones move to a new pack.
`upwell evict --tier disk` waits until all have been read, and fails if that cannot go on.

At first ordinary eviction did not wait, so it could drop the last sound copy of a chunk. Holding the cache still until all packs have parity would take
hours, or for ever in a full archive. So an owner first checked just the blocks that it had cached, which needs no room, and evicted those last until then.
That left three gaps, and [one rule](bugs/last-copy-evicted.md#between-an-upgrade-and-parity) replaced it.

## What a tester then found

| Find | Cause | Fix |
| --- | --- | --- |
| Deleting one of two arrays that were written together freed 0 of 24 MiB in a full archive. | Dead packs stay until a smaller set is stored, and the reserve refused that. | The new parity takes the old one's room, once its packs have been read and found sound. The plan then covers the recovery point's packs too, and frees any dead pack. Letting it use the reserve was rejected: a pack may be 64 MiB, and the reserve is a few. |
| `evict` went on while packs lacked parity. | Any failure emptied the list of work, which passed for having caught up. | It goes by the packs that are unread. |
| Without an older moment's stamp, the next backup deleted that moment. | A point without a stamp [may lack its objects](backup-moments.md). | A whole point is a moment. Stamps are stored twice, since only they have its time. |
| Without its label, a backup was refused for good. | Nothing else was asked. | A stamp shows that it is a backup, and its point whose. |
| Reads of a pack for which S3 always answers 500 failed for good. | That looks like an outage. | Such an object is probed like one that hangs, and then rebuilt. It is never called lost, since throttling looks the same. Backups and restores try parity after any failure. |

## Found on the way

- Parity moved the dice of `Rebuild.GivesNothingUpHoweverManyLossesComeBeforeTheRestore`, and two seeds of 6,000 then showed an older bug. After several losses of index pages, a rebuild
  could adopt an old image of fill, which no checksum covers, and a snapshot read it in place of its cells. Such rows are now left out for a chunk that has a stand-in.
- Parity for older packs could have taken the room that a full archive needs to free more. It now respects that reserve.

## Tests

`Sets.*`, `Parity*` in the scenarios, `tests/cluster/test_parity.py`, `parity_fuzz`, and the simulator's fault "one damaged object", under which no cell may even seem lost.
Stories about lost cells turn parity off, or spoil it too, so that one object stands for two. Tests that count objects, bytes or requests now allow for the parity, and bound it separately.
The fault test that damages the archive now restores the bytes. It used to flip them back, which would damage a pack that had been mended.

**Not covered.** Without the latest pulse, nodes wait until an operator creates it, since they cannot tell that from an older copy of the archive.
An object that hangs is waited for, and not rebuilt, since it may be on tape with the rest of its set.
