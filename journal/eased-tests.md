# Fault tests that differ from 0.3.0's

Two models that had written none of them compared the changed fault tests and scenarios with their form at `f9f6a65`, by reading. These are the ones that they
called weaker, and what was done.

| Test | What had changed | Now |
| --- | --- | --- |
| The campaigns of a cut-off committer and of lost writes, and the restore under old handles | They lost their leases when the default changed. | They run both ways. |
| The scenarios | They ran only with leases. | All that are not about leases run both ways. |
| `test_attached.py` | Two appends that succeeded are refused until `--finished`. | Kept. The old success was a bug: the source's writer might not have reached those cells. |
| `test_restore.py` | It ignores the empty group `.staging`. | Kept. Anything inside it still fails the test. |
| `forwarding_test.cpp` | A story of large writes that nodes cannot forward was deleted, with a cap on their stages. | Kept. Large writes are no longer forwarded, and wait for grants, which the new story asserts. `Combining.AWriterGoesOnAlone*` has the fault for small ones. |
| `false_death_test.cpp` | It allows five barriers while a lease warms up, where it allowed none. | Still weaker. That bounds a cost of leases, and no promise. |
| `read_ahead_test.cpp` | Two stories no longer catch their planted bugs. | Other stories catch both bugs. |
| `stopped_clock_test.cpp` | Two planted bugs were dropped. | The code that they lay in is gone, and four new ones lie in what replaced it. |
| `WriteAfter` | In 0.3.0 it appended once before its fault. | It no longer does. |

## Changes that came with the second bookmark

Three stories were changed when a new message gave every story other dice. A model that had not written those changes ran each in both forms, under other seeds too.

| Story | What had changed | Verdict |
| --- | --- | --- |
| `Sweep/Paces.AReadTakesAtMostFiveMessages` | The job's pauses got dice of their own. | That was a change of seed. It pinned a middling pace (128 messages, where 80 paces took 115 to 143), after another had taken 147 against a limit of 145. Each job now runs at four paces, under the same limits. So about one slow, uneven job in a hundred still passes that limit, which bounds a cost and no promise. |
| `FalseDeath.CostsAnArrayThatNeverGrowsOnlyAFewBarriers` | It paused between all reads. | That was weaker: the pause saves a barrier, and the limit stayed at five. Without it, 3 of 30 seeds take six, since reads race with the lease's record. It now pauses only while warming up, allows four, and then reads without a pause and allows none. |
| `LostCells.ARepairDoesNotTakeARemnantForTheImageThatMendedIt` | It flushed once more. | That was as strict, but only luck: 4 of 30 seeds still failed, against 7. In the one that was traced, a cache had the mended image again after the power cut, and the repair rightly used it. The story now empties the disks, and passes for 20 seeds with leases and without. |

Three stories stopped catching their planted bugs, and were changed until they caught them again.

| Story | Why it missed | Now |
| --- | --- | --- |
| `CommitArrivesAfterAHandoff` | It made all followers lag, and a commit now waits for one of them. | One owner lags. |
| `StepIsDroppedAndItsPastIsRead` | The load was asked for again, and found its pack. | The pack hangs until it has been collected. |
| `HeldCellsSurviveDrop` | The paused node had become the committer, so it was expelled. | It pauses another node, and asserts that. |

## The last review

A model that had written none of them read the changes to existing tests from `82c6ded` to `b2c829a3`, and ran nothing. It found these weaker, and the others as strict.
It did not read the scripts that left `tests/known_bugs`.

| Test | How it is weaker | Now |
| --- | --- | --- |
| The stateful model's check for lost writes | A dropped, superseded step excused its hour at a live step too. | Mended. |
| The rest of the stateful model | It expects less of superseded and withdrawn steps, as [its entry](stateful-test.md) says. It does not insist that a dropped step's time is refused. | Kept. `test_restart_after_drop.py` insists on that. |
| `test_a_change_that_keeps_a_files_size_and_times_is_noticed` | It changes the file only after a finished `attach`. An interrupted one still leaves an array without checksums. | Not mended. |
| `test_a_run_of_the_same_length_leaves_other_dates_alone` | The run's first publish may cover step 0 of the inner group. | Kept, as the manual now says so. |
| `Swap.*` | It waits a second, so that no delete is under way at the swap. | Not mended. `AtAnyInstantOfWriteBack` still swaps during write-back. |
| `test_serve.py` | Prefetching is off in all its tests. | Mended. It is off only where the test must empty the caches. |
| `test_etcd_salvage.py` | Its case of many machines is now a resumed recovery. | Mended. It runs both ways. |
| `Secrets.AreNotShownToAnotherUserWhoTookAPort` | It no longer has credentials that were found by announcement. | Mended, for a cluster without TLS. With TLS the certificate is the check. |
| The simulated archive | A probe's name may have two contents. | Kept. |
| `CommitArrivesAfterAHandoff` | It does not assert that the lagging owner is a new member. | It catches its planted bug, which needs that. |
| `FalseDeath.CostsAnArrayThatNeverGrowsOnlyAFewBarriers` | A warm-up without pauses has no bound. | Kept. That is a cost, and no promise. |
| `test_a_job_on_the_same_machines_gets_stranded_writes_back` | The job that must be refused lacks two machines. | Kept. One that lacks one must now get the writes back. |

## Tests that were eased after 0.4.0

Most of these were eased when [parity](parity.md) came. A model that had written none of the changes compared them with `5582a8c8`, ran them, and made each strict again.
The simulated archive now counts parity itself, so those bounds do not rest on the nodes' counters.

| Test | How it had been eased | Measured | Now |
| --- | --- | --- | --- |
| `BulkLoad.SlowsToTheArchivesRateWithoutStopping` | 180 s became up to 212 s with small chunks, and 268 s with large ones. | 182 and 240 s, of which parity took 19 and 80 | The rest must take 140 to 180 s, as before. Parity may add a seventh to small chunks, and 51% to large ones. **That load is still half as slow again as in 0.4.0**, which only sets that span shards would cure. |
| `BulkLoad.UploadsWhatABacklogOverwritesOnlyOnce` | It allowed 2.5 MiB of parity. | 1.8 MiB beside 14.4, and 1.5 beside 12.0 | The old 15 MiB, and a seventh of what was really uploaded. |
| `Requests.*` | 4,100 requests of any kind became 4,700. | 3,882, and 600 for parity | The old 4,100. Parity gets one put for each update, and none while idle. |
| `SmallPacks.*` | Parity objects were not counted. | 22, beside 28 others | The old limit on all others, and no more parity objects than packs. |
| `RandomOverwritesKeepTheArchiveWithinThreeTimesItsData` | It allowed six times. | 2.9998 times, half of it parity | Just as in 0.4.0, with the parity counted. It has no slack left. |
| `test_a_step_goes_to_the_archive_about_once` | It left parity out. | Parity is 95 and 98% of the rest, since each flush makes only small packs. | The old limit on the rest. Parity may be as much again, and a seventh for joining. It has a cluster of its own, so other tests' uploads do not count. |
| `AnyWindow.LetsACommitStandUntilShortlyBeforeItEnds` | It accepted "not now", and then a commit. | The first answer is the commit, in all 40 cases. | Only the first answer counts. |
| `test_a_failed_chunk_is_an_error_in_gdal` | Either of two HTTP codes would do in place of the chunk's name. | GDAL names the chunk at `/zarr`, and gives only the code at the new `/gdal`. | `/zarr` needs the name, as before, and `/gdal` the code of that very fault. |

The same model read the replacement of `Parity.ACachedChunkOfADamagedOlderPackIsFoundEvenInAFullArchive`. It allows the repair ten more seconds, which bounds no promise, since the block is now kept meanwhile.
It is stricter about the loss, since it first tries to evict that block.

Two more tests stopped doing their job when caches began to wait for parity, and when a folder in an object's place became harmless.

| Test | Why | Now |
| --- | --- | --- |
| `Sabotage.KeepCacheOfAnotherLife` | Its write came so soon after a start that no cache took it, since the old blocks still awaited parity. | It waits for that. Two wrong guesses at the cause stayed too, since they take luck out of it: the caches outlast the power cut, and both lives give the write the same version. |
| `test_a_recovery_from_a_backup_gives_that_backup_whatever_was_tried_before` | A folder in the new point's place no longer fails the first try. | etcd refuses that try's log. The test then goes on with none, one and both copies of the new point. |

## Tests that were eased when notaries replaced leases

A model that had written none of these changes compared them with `5582a8c8`, and ran them.

| Test | How it had been eased | Now |
| --- | --- | --- |
| `Sabotage.FixedTimeout` | It switched the bug off before it asked whether relays alone spare etcd. | As in 0.4.0. It failed, with writes of 0.7 to 1.2 s to its end, and the system was at fault. Once etcd was slow, the relays' followers took their steady barriers there, 240 a second, and so kept it slow. They now bear with their peers for a whole timeout. Writes then took 6 to 17 ms, in 8 seeds. |
| `ClockStopsBeforeTheFirstAnswers` | It read 100 ms after waking, and had no planted bug. | It reads at once, and catches `ignore-marks`. The later read is a story of its own. |
| `ReaderForks` | It had no planted bug. | The notaries would speak against inherited cells too, so it also asserts that a child has none, and catches `inherit-slices`. A new story shows that bug's harm: the child waits for its parent's fetch. |
| `NewCellsMeetAPausedReader` | It had no planted bug. | No write can wait for a reader now. So it also asserts that this one waits for no notary, and catches `note-new-cells`. |
| `LoopOfOverwrites` | It had no planted bug. | It catches two. Ten overwrites cost one recall, and by design cost ten notes. It demands exactly those. |
| `Paces.AReadTakesAtMostFiveMessages` | It did not count datagrams. Its slack of 20 is 0.4.0's. | A question to the notaries counts as one of the five, and the two kinds are bounded apart, within the same sum. **A question is three datagrams**, and counted singly a read takes up to seven messages. |
| `BulkLoad.SlowsToTheArchivesRateWithoutStopping` | It allowed 262 s for 180. That came with parity. | Without parity it has 0.4.0's limits. With parity its slack is halved, to 252 s at most. **It is still weaker.** Slices that fill their sets under a backlog were tried again, with freed room handed out over 1, 4 or 8 s. A write then waited 9 to 10 s, where the limit is 8. |
| `test_a_series_at_a_point_moves_no_maps_and_is_read_ahead` | It checked the nodes' prefetching only with `read_ahead=0`. | Kept, since guesses and prefetches race for each load. `SeriesAtAPoint.*` has the old story and limit with the default settings, in the simulator, where the nodes prefetch 23 MiB. |
| `test_c_and_fortran_see_an_overwrite_of_cells_that_they_hold` | Ten hits only made it likely that overwritten cells were held. | It overwrites all later steps, once the nodes have sent more ahead than the program has read. The eased form stays beside it. |
| The simulator's check for two disks | It skipped arrays with the codec `"packed"`. | It unpacks what the disks have synced, and skips nothing. |

## A third reading

A tester, a model that wrote none of these tests, read them against 0.4.0's.

| Test | What was weaker | Now |
| --- | --- | --- |
| The campaigns' revoked user | It probed its snapshot only without read-ahead. | A default handle that holds no cells yet probes too. Cells that a process has already are handed over, by design. |
| `StoppedMachine.ThatIsAlone...` | Newcomers may now take over, by design, and the new story had no planted bug. | It asserts the takeover, and catches `ignore-marks`. |
| `FalseDeaths.CostNoBarrier...` | It bounds only reads that need no length. | Unchanged. A read of `a[-1]` takes a barrier each time, as it did by default in 0.4.0. Only a lease had spared it. |
| The simulator's crashes | Reboots had replaced plain power cuts, and reckless runs vouched for any machine that had rebooted. | It draws both kinds, and vouches only for a disk that was replaced too. |
