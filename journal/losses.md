# Passing a loss without giving it up

## The problem

In 0.1.0 a shard could not be archived while one of its pieces was missing. That stopped the recovery
point, and with it trimming, collection, `flush` and every drain. The way out was to give the piece up after
600 timeouts, which lost a write whose two disks later came back intact. A lost index page had no way out.

## Lost pieces

| Option | Verdict |
| --- | --- |
| Wait until an operator accepts the loss | Safe, but the shard's other chunks cannot be archived, so their writers stop. |
| Archive the shard around the chunk | A root would no longer mean "every commit up to here", which everything rests on. |
| Archive the chunk with a hole, and list the piece in the log | Chosen. |

The list is what makes a returning disk keep the piece, although the shard's root has passed it. Remnants
already marked cells as lost, and their format did not have to change: a lost cell was last written by the
newest listed piece that covers it. That holds only if the list and the root are read at one instant, and
if a chunk's entries are forgotten oldest first. A piece that was given up stays listed, so that an older
one cannot fill its hole with stale cells.

The price is that a recovery point may hold such a hole where an older point had older cells. The owner
waits five timeouts before it lists a piece, so that a restart does not cause this.

A drain could have finished regardless, with the drained node handing its pieces over if it ever started.
But whoever sees a drain succeed wipes the disk, so it fails instead, and names `lost --accept`.

## A lost index

Packs list their images, so an index can be rebuilt from them. The first plan was just that, and it is
wrong. The top page rode in the update's last pack, so losing it meant losing that pack, and the rebuild
would have served the chunks' older images, or fill, without a word.

| Option | Verdict |
| --- | --- |
| Trust the packs | Wrong cells, as above. |
| Call the whole shard lost | Right, but `repair` would mend nothing. |
| Keep the previous root alive | An idle shard would keep garbage for ever, and it fails if more is lost. |
| Keep sums over the rows in the log | Chosen. The proof does not depend on what was lost. |

There are 32 sums, by step, since a pack mostly holds one step. A root pointer grows from 129 to 529 bytes.
The top pages also left the pack, so losing them costs no image. That takes a third object for each update
of a shard of under 1,024 chunks; larger ones wrote three already.

The collector assumes that later roots need only the recovery point's objects and newer ones. A rebuild
breaks that, since it takes up packs that the point had no use for. The first version missed this, and
passed its tests by the luck of timing. A rebuild now first leaves a mark that stops collection by older roots.

An image of fill had no block, so its name went when its pack was collected. If an older image of that chunk
was still in some pack, the sum failed although nothing was missing, and its bucket read as lost. Searching
for the stale images is a subset sum, and compacting the older pack misses the ones before it. So fill that
overwrites cells now gets a tombstone of 16 bytes, which packs and compaction treat as any block. Readers
never fetch it. Fill that 0.1.0 stored has none, and its index cannot tell which fill hides cells, so
every such image gets one when the shard's sums are first taken.

## What later seeds found

| Story | Cause | Fix |
| --- | --- | --- |
| A hole in a recovery point was never mended, although a disk had the piece. | The piece was sought by its place in the commit. For a prepared part, its number on the disk differs. | Seek it by its number. |
| `lost` omitted a chunk that could not be read. | The remnant's lost base was listed after its root, from memory, and the node exited between the two. | Both go in one proposal. Listing it well before the root would let the mender forget it. |
| `recover` refused a stopped cluster. | One of its last requests reached the archive during the watch. | A change in the first 4 s starts the recovery afresh. |
| A disk that returned mended nothing. | While the index was in doubt, no image seemed to need the lost piece, so it was forgotten. | Entries stay while a chunk has only the doubt's stand-in. |
| A snapshot stayed lost although the index's pages came back. | Only chunks in doubt took rows from those pages. | So do chunks with a stand-in for their older images. |
| A restored backup lacked a write for good. | Its recovery point had a hole that waited for a disk. | Such a backup fails. |
| A copy of the archive, five seconds old, passed for it. | A pulse was put twice, and the repeat landed in the copy. | No name is put twice. |
| `lost` omitted a damaged block that a read had met. | A node remembered 16 losses of all kinds. | It remembers 4,096 damaged blocks. |

Of 102,400 fresh seeds at 458c1c2, three failed. Each now has a scripted test.

| Seed | Story | Cause | Fix |
| --- | --- | --- | --- |
| 2089173 | A snapshot's image stayed lost, although no object was destroyed. | The index was rebuilt while a copy passed for the archive. Every newest image was proved, so no doubt was kept. | See the next section. |
| 2050032 | `lost` omitted a damaged block that a read had met 5 s before. | The recheck loaded only the chunk's newest image. | It loads each image that a snapshot needs too. |
| 2095333 | An object stayed after everything was removed. | An abandoned rebuild had left its mark, which stops collection until the shard's next root, and none came. | The collector logs the root again, which also fences a rebuild that is still running elsewhere. |

## A rebuild gives nothing up

Seed 2089173 was one of five ways in which a rebuild let go of the old index while it might still be of use.

| What the rebuild met | What it did | Now |
| --- | --- | --- |
| Newest images proved, a snapshot's not | Kept no doubt. | A doubt stays while any row has no place, even if it covers no chunk. |
| An image named by a pack, but damaged there | The same, although a later pack may have a sound copy. | The same. |
| A remnant made over such an image | Never named its base. | It is named once the image has a place. |
| A remnant, where the pack that mended it is missing | Took the remnant, since both have one version. | A remnant for which the log lists no loss counts as not found. |
| More lost pages while a doubt was open | Merged the two doubts, and so could settle neither. | The root has a list of them. |

Refusing to rebuild was the other option, but then a second loss would stop write-back for good. Doubts are
settled newest first, since an image from an older index would otherwise pass for a later one that is still
hidden.

A remnant that was mended only in part cannot be told from its earlier self. We first took that for a theoretical
case, but a scripted test got stale cells from it. The piece that had mended it was no longer listed, so an older
write filled its hole. Telling the two apart would take a sum over the blocks' sizes in the log. Instead, such a piece
stays listed, as given up, for as long as an older one is. The hole then reads as lost.

## The seeds that 0.2.0 left

At `5a0f095`, 12 of 100,000 fresh seeds failed (8,000,000 to 8,099,999). None read a wrong cell. The 100,000 from 7,000,000
had 11 failures just before, mostly of the same kinds.

| Seeds | Failure |
| --- | --- |
| 8002963, 8013051, 8030783, 8037083, 8046444, 8076776, 8088616 | Both copies of a manifest are unreadable. In each of the ten earlier traces that were read, the run had damaged manifests. `lost` lists only the chunks that reads have met, and the scrub says nothing, so rewriting the listed chunks leaves others lost. |
| 8016598 | `lost` never answers. In the like seed 7071947, the mender never gets prefetch memory, while other loads keep taking it. Both have 16 KiB of memory and an attached array. |
| 8077350 | A write outlasts the run's write window of a few seconds after the faults are over. |
| 8083458 | New recovery points keep overtaking a backup, which then calls the point damaged. |
| 8022174 | A drain is refused for good, because it would leave one node. |
| 8043155 | A disk with a cap of 256 KiB goes 56 KiB over it. |

| Seeds | Cause | Fix |
| --- | --- | --- |
| The seven with manifests | Manifests belong to no shard, so nobody looked at them. | The first shard's owner reads them for `lost` and the scrub, and lists each chunk with no image of its own. Asking every owner would read them once for each node. |
| 8016598 | We had guessed at unfair memory. The job ran at its caller's rank, below the node's own rechecks, which never rested, and it held the mender's turn meanwhile. | It runs as the cluster's own work. |
| 8083458 | The backup gave up after four points. | A point is damaged only if it is still the newest at the second look. |
| 8043155 | A restarted node moved stragglers before it told the cache how much the old journal holds. | It tells the cache first. |
| 8022174 | A founder that started late took its id from an added machine, and with it a drain. The refusal was right. | The simulator adds a machine only once all founders have registered. |
| 8077350 | Dead writers' pieces filled a limit of 8 until the horizon. A write that had been told to stage again waited for that room, and expired with them. | It belongs to the write path: such a write should give its id up and start anew. |

## Backups that meet

A backup pruned `manifests/` of all that it did not need, which took users' files and a newer backup's objects.

| Option | Verdict |
| --- | --- |
| `flock` | S3 has none, and a suspended holder would block backups for good. |
| A lock in the cluster | Two clusters may race for one empty destination. |
| An object in the destination, with a beat | Chosen. A holder that stands still for 20 s loses it. |

A holder may wake between its last look at the lock and a deletion. So the lock only saves work and confusion: each
deletion is of something that no later point can need.

## What still pins

A shard whose folder in the archive refuses writes keeps the log from being trimmed, because its commits
are known only from the log. Its pieces are moved together, so that they do not keep the journal's
segments, and drops and deletes have a reserve in the log.

## Which test shows what

Names with a dot are scenarios. The others are in `tests/cluster`.

| Kind of fault | Tests |
| --- | --- |
| The archive's path shows something else | `Swap.*`, `test_a_swap_during_write_back_loses_and_touches_nothing`, `test_an_s3_endpoint_that_shows_another_bucket_loses_nothing` |
| Two lives share data | `Lives.*`, `test_a_running_cluster_keeps_its_archive_and_a_stopped_one_is_fenced`, `test_a_backup_restored_twice_shares_no_cached_block` |
| The store gives data up by itself | `LostCells.ALostPieceStopsNoWriterAndItsDiskMendsItMuchLater`, `LostCells.APieceThatBothDisksGarbleForAWhileIsKept` |
| The log goes backwards | `OldLog.*`, `test_old_log.py`. [One case](log-bookmark.md#a-drive-that-loses-what-it-has-synced) cannot be noticed. |
| No way back | `FullLog.*`, `StuckShard.*`, `LostCells.ARepairRebuildsALostIndexWhole`, `test_dead_holders_are_drained_only_once_their_writes_are_given_up` |
| Status misleads | `Garbage.ThatCannotBeDeletedShowsInStatusUntilItIs`, `test_losses.py` |
| Backups | `Backups.*`, `test_a_backup_under_load_restores_one_moment`, `test_recover_fails_on_a_copy_with_holes_unless_told_to_go_on` |
| A reader harms others | `Tokens.NothingThatAReaderIsRefusedReachesTheLog`, `Tokens.ADelayedReleaseLeavesALaterSnapshotOfThatNameAlone` |
| Slurm | `test_slurm.py` |
| The scrub never rests | `Scrub.PassesOnceAPeriodAtItsRate` |
| Data of 0.1.0 opens | `test_stored.py` |

## Damage that only one node knew

Only a read or the scrub can tell that a block inside an object is damaged, and the node that found it kept that in memory.
Seed 72635602 read such a block 15 ms before its shard changed owner. `lost` then
left the chunk out, and after a restart `status` would have said that the data was safe.

| Option | Verdict |
| --- | --- |
| `lost` asks every member | It passes the seed, but a restart still forgets. |
| Put the block on the log's list of lost pieces | Reads and the mender act on that list, so a wrong entry could do harm. |
| **A second list in the log, which only tells the owner what to read again** | Chosen. A wrong entry costs one read. |

A node that crashes in the milliseconds before its entry is logged still forgets, and so does a cluster that has not reached
level 3. The next read or the scrub then finds the damage again.
