# What testers found in 0.7.0, and in the fixes of 0.8.0

All six testers were models that had written none of the code. They worked on one machine that others kept busy. Each find repeated on real processes, and went away with its trigger left out. Their scripts are in history, in the commit called "Unfinished: testers-0.8.0".

## Three searched 0.7.0

They had under an hour each, and found 28 bugs. Most came from reading the code where two features meet. The recorded runs found no wrong answer.

| Part | Finds | What held |
| --- | --- | --- |
| The core | [History missed writes](../bugs/history-missed-writes.md) in two ways. [Waiting ranks overwrote a rerun](../bugs/old-parts-overwrote-a-rerun.md). [Reverted cells came back](../bugs/reverted-cells-came-back-in-a-freed-step.md). Four were about racks, quarantine and a missing error. | 289,000 recorded calls under 107 faults, with up to 64 nodes, 8 racks and 16 seats, had nothing lost, stale or torn. The checker caught 59 of 60 planted violations. |
| Clients and connectors | Eight, mostly on dask.distributed: [old cells](../bugs/dask-did-not-see-every-handle.md), [a write that was skipped](../bugs/second-computation-wrote-nothing.md), and [jobs that hung](../bugs/unpickling-hung-dask-jobs.md). | 858 dask writes under 113 kills were not torn. 21,578 reads and 348 updates of mirrors were right. |
| The operator's tools | Twelve. [`repair` lost cells](../bugs/fill-of-a-revived-step-spoiled-a-rebuild.md), and [work outlasted a recovery](../bugs/work-outlasted-a-recovery.md). | Three upgrades, 3,400 calls on twin clusters, 211 backups with damaged objects, and 64 uploads in parts under faults. |

## Three tried to break the fixes

They found 23 more. Eight were regressions, so a fix was not to be trusted until somebody else had tried it.

| Fixes | Regressions | Cases that a fix had left | What held |
| --- | --- | --- | --- |
| The archive, hosts, history and recoveries | A small revert copied a whole array. A power cut amid the upgrade stopped overwrites. A reboot passed for a second host. A backup stopped freeing. All are mended. | A flush after one more write, a dask write across a recovery, and hosts after a recovery. All are mended. | 1,692 random stories of history, and two rolling upgrades with eight faults. |
| Files, rights and dask | A persisted bag came back empty. It is mended. | Exact times, scattered handles, dataframes and a mirror after two widenings, which are mended. Weights from a snapshot of one array are open. | 656 random appends changed no stored cell. 1,607 forks under TLS had no hang. |
| [Restarts](../attempts.md) | A late variable's own restart never ended, which is mended. A late variable that the model writes first is hidden, and two habits of 0.7.0 are refused. The changelog has those. | Seven that 0.7.0 has too. The one that erased cells is mended, and six are open. | 80 random programs read alike after an upgrade amid a restart, and 40 restores read as their originals. |

Nobody has tried the mends themselves, nor these later fixes: the stalls beside sick objects and the ballast, packings without a marker, the mirror's late puts, quarantine and hung racks, and what a pickle knows of its cluster.

## One tried the later fixes

Another model had 30 minutes with the fixes of restarts, cycles, exact times, packings, mirrors, dask and waiting writes. Five runs with kills and pauses, with three copies and clients of 0.7.0, found nothing.

| Finds | State |
| --- | --- |
| Dask crashed in several threads. Late packed tiles, and restarts with other tiles, were refused. Nests that end early stalled. | Mended, and tried again |
| One longer nest stopped all later cycles from finishing. Two tickets with different exact times failed. Weights, disjoint tickets and a job that had read a step again were refused. | Mended, and not tried again |
| A late variable from the old run shows if its job reads through dask or by tiles, or appends to a series of its own. A job is refused after an `unpublish` that was undone. | Open, with no test |
| A member's `publish` publishes an inner group that another program is still writing. | Kept, since a plain run does the same. The changelog has it. |

Nobody has tried the new credit, the rules for spreading and shedding, or those for quarantine, nor any of this amid an upgrade.

## Leads that nobody ran

- After a restore, a late variable's dropped step seemed to read as fill (`checker_restarts.py 19007 50 restores one`).
- A read may stay on a connection that is backing off for as long as another connection to that node is heard. TCP's seventh retransmission comes after 25 s, which fits a read of 24 s on 64 machines.
- The first `DataLoss` of a flush answers for all threads of its process.
- A replaced or bonded network card changes a notary's home.
- A backup's stamp without its point counts against `--keep`.
- A late variable that is reverted alone shows old cells in steps that the rerun has published. Naming a model's variable in a diagnostic's `coordinates` stops its emptying. After two crashes, readers of 0.7.0 see mixed cells in a late variable of another order. Each was seen once.
- A widening turns netCDF's default fill into NaN, and rescales stored durations. Missing cells that are appended to float64 with a float32 scale read as 2e20.
- `recover` does not mention writes that only stopped nodes hold. A hung recovery point held `open_archive` for 204 s.
- `import --append` across a recovery, a drain of a cache's last copy, unequal `write_window`, and reverts that race many writers.
- A paused dask worker may commit long after `OutcomeUnknown`. One run with kills hung in `da.compute`.
- A Zarr store with an array called `snap/db` or `log-bookmark` can no longer be attached.
- Nests, C, Fortran and several ranks under the new rule for restarts.
