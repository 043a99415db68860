# Damage in the archive was forgotten, and its last sound copy evicted

**Found** on 0.3.0 by two testers, which were models (`storage/scrub_forgets_damage_while_writing`, `operator/evict_drops_last_copy`).

**How it showed.** The scrub met a flipped bit while the shard was being written back, logged that it would mend it, and did
not. `status` said safe, and the cached copy was then evicted. `upwell evict` also dropped the copy of a pack that `upwell lost`
had just reported.

**Cause.** A repair was tried once, and its failure dropped. It could not succeed on a shard that was behind its checkpoint.
Nothing told the disk cache that a block had become the last copy. A missing pack was only listed. And an owner took a chunk off
the log's list of damage as soon as it could read it, if only from its cache.

**Fix.** `Rescuer` takes every image that the scrub or the index's doctor finds bad. It gets a copy into the disk cache, from
memory or the shard's second node if need be, and archives it until that has succeeded. A busy shard takes it along with its next
root. Meanwhile the chunk is reported and listed in the log, and no node's disk cache evicts a listed chunk or replaces it by an
image that is not yet archived. A chunk leaves the list only once the archive's own copy has been read, and counts as lost until a new owner has done so. The scrub waits out an
outage, and comes back early to a shard that it could not finish.

**Cost.** A chunk that is only in a cache makes `status` say DAMAGED until it is archived again, mostly for a second or two.

**Damage that nobody has met.** `upwell evict --tier disk` now reads each cached block's copy in the archive before it drops the block. It
keeps one whose copy is bad, and the owner archives it again. A first version did that in one request, which timed out on a large cache, so a node
now answers every half second with the place to go on from. The command costs one read of the cache's size from the archive, and fails while the archive is away.
Tests that lose a chunk on purpose now empty the caches before they harm the archive, and assert what they did before.

**Making room for another block.** An earlier note here held that a check before eviction was useless, since damage may come a moment
later. That does not excuse dropping the sound copy of what is already damaged. And the test that was to show the loss never ran: it
asked for a `scrub_rate` below the least, and its expected failure hid that.

The disk cache now reads a victim's copy in the archive before it gives its room to another block, up to 128 at once. A victim whose copy is bad
stays, and is archived again. If the archive cannot tell, the new block is not cached. Readers do not wait for this, but write-back does.

It costs up to one read of the archive for each eviction, which `eviction_check_bytes` counts apart from loads. On two nodes with 256 MiB of disk and an archive of
30 MiB/s, a load of 640 MiB took 28.1 s in place of 24.9 s, and a cold sweep 24.0 s in place of 17.2 s. Those are single runs on a busy machine.

**A failed attempt.** The first version also checked the blocks whose room the journal takes. It passed the test, but writers then waited for
the archive. With a full cache of 1 GiB and an archive of 4 MiB/s, a burst of 400 MiB that takes 4.4 s failed after 30 s, in one run.
A time limit on that check would leave most of a large cache unchecked.

**Known last copies.** A cache that shrank for the journal dropped those that it could not move, for lack of room or on a failed write. In the
simulator, 12 of 24 were never archived again. The cache now takes back as much room as they need, and writers wait for the rest. If they take more than an
eighth of the disk, writes may fail sooner while the archive is full or away. A second node's spare copies are now checked like all others.
And one failed read of the disk used to drop a last copy. It now stays until it can be read, or another copy replaces it.

The checks caused [two bugs of their own](eviction-checks-hold-others-up.md).

**What was left in 0.4.0.** The journal took the room of all other blocks without a check. Writes must collect on the disks while the archive is slow or away, and only
the archive could tell which copies were the last. [Parity](../parity.md) ended that, and the checks were deleted. `Rescuer` and the keeping of known last copies
stay, for packs that parity cannot rebuild.

**Tests.** `LastCopy.*` in `tests/scenarios/last_copy_test.cpp`, `LastCopies.KeepTheirRoomWhileWritesFillTheDisk`, `DiskCache.KeepsALastCopyForAsLongAsItIsOne`,
and `DiskCache.ShrinksNoFurtherThanItsLastCopiesAllow`. `tests/cluster/test_last_copy.py` now passes by parity.

## Between an upgrade and parity

A pack that 0.4.0 wrote has no parity until its upgraded owner has read it. A first fix had the owner check the archive's copy of each cached block, and evict those
last until then. It left three gaps, and a scenario with 48 damaged chunks showed each.

| Gap | Chunks lost |
| --- | --- |
| The journal grows, and takes the blocks' room. | 30 |
| The damage comes after the check. | 38 |
| Only the shard's second node has the blocks, and `upwell evict` runs. | 48 |
| Only a node that no longer keeps the shard has them. Nobody asked it. | 48 |

**The rule** is now that no node evicts or replaces a cached block until it knows that the block's pack has parity. `ParityWatch` learns that from the archive's listing,
and the cache's listing keeps a bit for each block, which 0.4.0 leaves clear. The check was deleted. The rescuer asks every node for a copy.

| Option | Why not |
| --- | --- |
| Keep all blocks of a shard until all its packs have parity | Shards get their sets in turn, so every cache would stand still until the whole archive is done. Not built. |
| Keep what is known only in memory | After any restart in an outage of the archive, a full cache would leave writes no room. Not built. |
| Have owners say so in the log | No new record may be logged until the last node is upgraded. Not built. |

**Cost.** While a full cache waits for parity, the journal has a sixteenth of the disk, and more as packs are done. Writers go at the archive's rate, and fail that much sooner if it is away or full.
A node lists a shard once in each run, if it caches its blocks without owning it.

**Wrong guesses.** A new cluster does not begin at the newest level, so at first its blocks waited too, and a second node missed some overwrites.
And the bits were not saved unless a block changed as well.

**Tests.** `OlderPacks*` in the scenarios, and `DiskCache.KeepsABlockUntilItsPackIsKnownToHaveParity`. `Parity.ACachedChunkOfADamagedOlderPackIsFoundEvenInAFullArchive` relied on the
deleted check. It now waits for the scrub's first pass, and tries an eviction before that.
