# Leads

The models that fixed the bugs of 0.5.0 left these suspicions, mostly from reading. Each tester's own are in its `NOTES.md`. Some have since become [known issues](../../docs/known-issues.md).

## Reproduced, and not yet fixed

- `test_known_issues_of_meaning.py` shows six wrong answers about times and GRIB's products.
- Under a window, an upsert between times that were stored ahead makes the window free steps that are still to come. A refusal in `_xarray/upserting.py` passed its own tests, but was not tried further, and plain appends would need it too.
- Under load, `test_a_layout_and_its_array_give_no_older_cells_…` once got `Unavailable` from a dead node, for a read through the layout after `lost --accept`. Such a read now goes on to the array itself. Why the layout was still out of reach is not traced: 8 runs under heavy load did not show it again.

## Machines and etcd

- Mismatches 8 and 11 are mended by reading, with no test.
- Not tried: the first founder starts just as the second draws a token; the same damage in two members' last batch; a clone of a machine that never ran this release, with a stale /etc/hosts.
- A writer whose member lags behind the write horizon starts again in a tight loop.
- The committer cannot see a notary that is deaf while the committer serves no reads.

## Steps

- `latest`, `wait` and windows count indices, also with a finer nest (the manual says so).
- See the limits in [one model of steps](../one-model-of-steps.md), and what is left of [reruns with new units](../bugs/rerun-with-new-units-taken-for-old-times.md) and of [nests](../bugs/nest-got-blank-steps-or-missed-a-publish.md).

## The archive

- A rank that is cut off for longer than the window (row 48) has neither a fix nor a test.
- A root sent ahead of its checkpoint has views that nothing records (journal/bugs/repair-after-freeing.md).
- With a key that may not write, a missing pack is not read through parity.
- At a bucket's quota there is no ballast, so the first move out of a shared pack may not fit, and history may give way in vain.
- The reserve of a full archive does not grow with its index, so millions of tiny chunks may leave no room for the first sweep (not run).
- The recovery point's index is not rebuilt if its shard has remnants or doubts. That shard then frees nothing until there is room.
- A slice of write-back has at least 128 KiB, so with history writers fail behind an archive of 100 B/s.

## History

- `forget_through` (the archive's room) is not cut into slices: ending 500,000 former entries at once on big nodes may stop them for seconds.
- `FindReadable` is linear in an array's number of reverts.
- Fast deletes that keep history at a third of `memory` may pass the nodes' bound, as drops did.

## Files

- After one damaged chunk, the rest of that array gets checksums only in the background.
- The guard knows no other cluster's or backup's sources. It lists the folders of all attached local Zarr arrays, which was not timed.
- A following mirror misses a link that is put into an attached store while it runs.

## Reading

- A dask worker shuts down if it is sent a task whose snapshot has ended, since unpickling raises (not run).
- dask dataframes made from a dataset were barely tried, and dask 2025.5 itself was not.

## Writing

- A rank's part is not compared with first labels that are stored while it waits for the other ranks (not run).
- A dataset of 0.5.0 has no note that its times came from float32, so exact times do not match them (times from such files do).

## The server

- WRF's series have indices, and no dates.
- A public read of a half-written field without steps (a mask written in two commits) ends the address.
- Until level 6, every opening of an address makes a commit.

## The testers' scripts for 0.5.0

At `50447b41`, 121 of their 130 scripts passed. One failed: the writes of many chunks. The other eight stopped with an error of their own, and so showed nothing.

| Scripts | Why they stop | What was run in their place |
| --- | --- | --- |
| `snapshot_of_one_machine…`, `stand_in_with_an_old_disk…` | They reach their time limit. The first waits for a write that is acknowledged with no pulse. | Copies that cut the power at once pass. The second's set-up failed in 5 of 9 runs. |
| `paused_notaries_declared_dead…` | It waits for `status` to advise `--dead`. | A copy that does not wait passes. |
| `damaged_leader_of_etcd…` | It asserts that the damaged member still leads. | It passed in an earlier run. |
| `ensemble_of_the_old_release…`, `time_before_the_upgrade…`, `rename_ends_an_own_retain…` | They wait for level 5. | Copies that wait for level 6 pass. |
| `two_mpich_launches…` | MPICH was not installed. | With MPICH, it passes at `2028dc99`. |

## Left by the speed work of 0.7.0

Seeds tell other stories after each change, so these may not repeat. `./run test` tries seeds 0 to 199, and all of 0 to 999 passed on the merged code but 667, which is [fixed](../failover.md).

- Four seeds failed on trees before the merge, and nobody traced them: a disk 64 KiB over its cap (219), a node that still waited to start (208), a write of 4.4 s (527) and a read of 2.8 s (956).
- `OneBadDisk.ThatFailsIsGotRound` among busy disks passed by itself, and stalls 18.1% on the merged code, against its limit of 18%. The limit is unchanged, and that check is now expected to fail. The cause was not traced. The node is expelled, and three busy disks then carry the loads of four.
- The simulated operator now gives `trust_log_through` when nodes wait to start. Its reader found the first form less strict, and the narrower one has had no reader. It does not check what they wait for.
- The scorecard's rows `capacity/*`, `disk/*`, `load/distant` and `load/lossy`, and the new figures of the rows that cut off a machine, have never been run.
- `test_a_box_that_wanders` failed at a load of over 100, on the old code too, because no read was already there.
- With spare notaries, the loss of any three seats at once holds up overwrites until `drain --dead`. No tester has tried more than five seats, or an upgrade with 0.6.0's clients.
- `client/cluster/buffers` only forwards to the pool of pages, and can go.
- The client's cache of chunks is built and kept in history as `cache-kept-cells`. It lacks the linters, the sanitizers and timings of the main job.
- Every round of fixes to `unpublish` has left holes that a reader found in minutes. It needs a random test against a plain model, and probably one table of steps for each run.
