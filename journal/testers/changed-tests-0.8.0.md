# A second reading of the tests that changed in 0.8.0

A fault test may be replaced only by one as strict, and someone who did not write the change must check that. The reader was a model that wrote none of these changes. It read the differences from 0.7.0 in `tests`, `.ci` and `benchmarks`, and left out pure additions. It built and ran nothing, so every verdict rests on reading.

No test lost a seed, a fault or a part of its workload. Two rules are looser in one respect each. All other changes are as strict or stricter.

## What is looser

**Sick objects excuse too much in the simulator.** The new fault runs in a fifth of the seeds that are not mild. Its first spell sets `data_may_seem_lost`, and a harsh run never clears that. From then on, a read or a backup may fail with `DataLoss` for any reason, also between spells and after the last. The fault also holds `has_damaged_object_` for most of the time, so "one damaged object", under which no cell may even seem lost, is mostly skipped or excused in those seeds. Wrong cells are still caught, and every cell must still be read at the end. A garbled read has long set the same flag. Running 250 seeds in place of 200 would keep as many seeds without this excuse as before.

**A simulated test has an hour by the clock, where it had 900 s.** It now has 900 s of processor time. These tests read no real clock, so that is the old limit on an idle machine, and no simulated time has changed. Each seed keeps its own limit of 60 s, or 600 s with sanitizers. The search for rare events gets 900 s for each core, as it had on an idle machine, and fails if that runs out. Only a test that blocks without computing, or that is starved, gains time, and one that blocks for good still fails. The reader accepts this replacement. `sabotage` rightly keeps the old limit.

## The verdicts

| Test or rule | Verdict | Why |
|-|-|-|
| The limit of simulated tests | As strict in work, looser by the clock | See above. |
| The nemesis's sick objects | Stricter in faults, looser in what it excuses | See above. |
| The simulator's operator | Stricter | It vouches for one batch at one node, and only if all nodes wait for a disk in doubt. It used to vouch for everything at all nodes. |
| The simulator's list of losses | As strict | It drops the new cause `in_history`, so that excuses no read. |
| The simulator's witness and archive | Stricter | Every state must load again, and copies now meet the faults that reads meet. The witness's own rules are unchanged. |
| `OneBadDisk.ThatFailsIsGotRound` | Stricter | Among busy disks its stall had no upper bound, and now has one of 27%. The seed and the limit of the longest read are the same. The real limit of 18% is still missed, and a new expected failure shows that. |
| `Notaries`, `NotariesOfAUser`, `WholePanel`, `FalseDeaths`, `LaggingMember`, `UntouchedCells`, `FreshnessByPanel`, `ThreeCopiesAndPanel` | Stricter | Each keeps its case without spares, with the same nodes, seeds and limits, and gains the default panel. The filters of `sabotage` still match them. |
| `DrainedNotaries` | Stricter | It drains all seats but one, on both panels. It drained two of five. |
| `PanelOfLevel5.WordsCountOnlyOnceItHasFaded` | As strict | The new constant is the same 5 s. |
| `LostCells` and `test_losses_in_history.py` | As strict | Four checks wanted no loss listed. They now want the `in_history` entry and no other. |
| `Health.CopiesOnOneMachineAreNeverSafe…` | Stricter | Amid an upgrade the cluster must be settled, and must not be called healthy. |
| The log's random records | As strict | New kinds of record shift the draws, but the seeds and their number are the same. |
| The history's ledger, a revoked user's status, a rack's second member of etcd, a second machine's first pulse, a flush across a recovery, and the stored data | Stricter | Each has more checks or more cases. |
| A second rerun beside a late variable | As strict | It wanted a refusal, against the promise that a late variable never holds the model up. It now wants the old cells hidden, kept, and shown once they are rewritten. |
| A planned restart beside a late variable that is published meanwhile | As strict, of another rule | It wanted a refusal that kept the cells. It now wants the commit, with no old cell under the new time, as the manual says of a step that gets another time. So those published late cells are now emptied. The test for the model's own variables is unchanged. |
| A snapshot of a late variable's withdrawn step | As strict | It reaches the same state by a plain `unpublish`, with the same checks. |
| The model of declared datasets | As strict | It failed on seeds 355 and 929, and now brings late variables back when an `unpublish` is undone, as the manual says. The seeds and the exact comparison are the same. |
| `test_a_write_that_dask_runs_again_commits_once` | Stricter | The scheduler really loses the result, in the same four modes. The old test took a second computation for a rerun, which pinned a bug. |
| `test_a_copy_that_dask_runs_again_stops_the_first` | As strict | Its checks are the same. It now stages the rerun by a patch. |
| Two tests of pickled snapshots | As strict | They want the same errors, on use and no longer on unpickling. |
| The tests of late packings | Stricter | The expected failure's three cases must now be refused. One test writes 4 in place of 0, and a new one covers zeros. |
| The exact time that came first | Stricter | It must now pass, and a new expected failure holds the rest. |
| The overtaken mirror | Stricter | It allows one error, and also checks the copy before it is mended. |
| A large source's checksums | Stricter | It allows no loss before the change, and no old cells after it. |
| The set-up of `WholePanel` | As strict as in 0.7.0 | Its nodes now know their hardware. So the new story of clones on other hardware does not cover a seat that was taken without that knowledge, as under 0.7.0. |
| The random stories of restarts, `LongBacklog`, and an open mirror's reader | As strict as in 0.7.0, which lacked them | The stories keep their seeds, in smaller tests. `LongBacklog` waits for the shards, since its archive is away. The reader must still fail, with either of two messages. |
| Expected failures, and the scripts of known bugs | Stricter | They may fail only for their own reason. The two that need a loop device are skipped without one, where they used to count as failing. |
| The excuses for skips | As strict | They cover only those two scripts, and a new test that has a stage of its own. |
| The benchmarks' check of cells | Stricter | A failed call no longer hides a wrong read. |

## Tests that may fail by chance

- `test_a_large_source_gets_checksums_that_last` is back in the form that once failed in a whole check. [That cause was never traced](../chance-failures.md), and these changes name no fix for it.
- `test_an_idle_handle_is_refused_after_a_restore_and_a_recovery` gives the first write after a recovery only 5 s, and that write now waits for the archive.
- The two scripts of known bugs that use loop devices now fail the check if their set-up fails or times out.

The reader saw no fixed port in the new tests, and no fixed sleep that a result depends on.

## What was done about it

- The simulator runs 250 seeds in place of 200. A sick object now excuses only a failure that it explains, during its spell.
- The strict test of a large source was taken out again, and came back with [five fixes](../bugs/evict-left-old-cells.md).
- The idle handle has 20 s.
- After this reading, `SharedPacks.AreNotHeldByARecoveryOnceMoved` gained one check: its first flush after the recovery must now name the undone write.
- `full_archive_is_not_freed_behind_a_backlog` failed in its set-up in 4 of 4 runs on a busy machine, whose output was not kept, and in 0 of 5 on a calm one. It has [since been traced](../chance-failures.md#a-set-up-that-filled-the-archive-too-soon), and its mark accepts only the bug.
- `test_an_attached_dataset_is_restored_with_its_writes` once got the attached cells where it expected `DataLoss`, at a load of 300. We infer the cause that [the large source](../chance-failures.md) had: a node saw the change before `evict`, and kept its last copy. It then emptied the caches before the change too.
- `test_tickets_go_stale_unless_they_are_held` once committed its forgotten ticket, at a load of 390 with a third of the time stolen. We infer that the starved committer had not yet expired it when the hold began. The test now waits until a later ticket is stale, for up to a minute, where it slept for 5 s. That allows a slower expiry.

## A reading of those late changes

Another model read them, which had written none.

| Change | Verdict | What was done |
| --- | --- | --- |
| The added `evict` | Looser. The eviction after the change no longer had to drop anything. | It is gone, and the test is that of 0.7.0. |
| The probe ticket | Looser. A ticket had to expire within 5 s, and now has a minute. | Real processes cannot promise 5 s, so it stays. `PreparedParts.AreRefusedOnceTheHorizonHasPassedThem` now demands 3 s and 5 s of the same window in simulated time, beside its 8 s. |
| The added check of `SharedPacks` | Stricter. The later flush must still succeed. | |

That reader also restored four tests that 0.7.0 had eased. These changes are its own, and it did not judge them.

| Test | Now |
| --- | --- |
| `test_no_address_ever_gives_two_values_of_a_cell` | No `publish` may be refused. It passes. |
| `DiskThatSyncsSlowly.IsSparedIfItSoonRecovers…` | The spell is 2.5 s again, and the later case stays. It passes. |
| `NoRankGoesAlone.WhenOnlyItsCombinerCannotStage` | It is back, and shows [an open bug](../bugs/sick-combiner-blames-its-peers.md). |
| `test_an_overtaken_exports_late_upload_…` | One of its two refusals is gone. The other stays, since [the end of an upload in parts has no condition](../bugs/late-put-left-an-old-chunk.md). |

The simulator's witness gained one allowance. Seed 958 met the documented refusal of a ticket whose step another client has added, which it did not know. It takes that only from a write in parts that may have lain past the end.

## The changes after that

The same reader read the changes that others made to `tests` from `4df1c824` to `afe9939f`. The verdicts rest on reading. It did not read the new files in full.

| Test or rule | Verdict | Why |
|-|-|-|
| `test_what_was_derived_before_the_models_write_is_hidden_and_not_lost`, and the late writes of the random stories | Looser | After a `resize`, any late write had to stay hidden. Now the writer first reads the old step in the same process. One that got the old cells elsewhere is no longer covered, and counts as the model. That is the price of showing a late variable that the model writes first. |
| The random stories' `append` and `resize` | Looser | The old seeds now skip a step that has been taken once, if the steps order no variable. The wider stories are new, and catch three planted bugs. |
| `BringsBackNoLateStepThatItHadReplaced` | Looser from level 7 | A late step that was only withdrawn had to come back, and must now stay hidden, as in 0.7.0. |
| The simulator's operator | Looser, and right | The seeds' archive has no identity, so it now vouches whenever an object of `cluster/` was lost. It still checks what the nodes wait for. [Seed 208](../old-seeds.md) was such a story. |
| `LoadMeterTest`, two tests | Another workload | One now has slight copies, and the other readers that keep to one step. The policy has changed, and two new tests hold the old workloads to it. |
| A killed mirror's late requests | Looser by one key | The comparison with a fresh mirror leaves out the new list of former arrays. All cells are still compared. |
| Weights of a snapshot of one array | As strict, of another rule | The expected failure wanted the right mean. Its successors want that while the labels are the same, and otherwise a refusal. |
| The expected failures of restarts, dask, exact times, late packings and late deletions | Stricter | Their cases must now pass, and new ones hold what is left. |
| `OneBadDisk`, `BusyDisks` | Stricter | The real limit of 18% holds again, on 16 seeds. |
| `ChunkCells.TravelMaskedAndRefuseDamage`, and the fixtures of grants and of the detector | As strict or stricter | They have more cases, and the old ones are unchanged. |

`NoisyHosts` and `BusyDisks` put limits on what a few seeds give. They cannot fail by chance on one tree, but an unrelated change may move their figures.
