# One user's record deposed each committer in turn

A tester, which was a model, found three such records in 0.7.0. Each was far within the limits. The committer tries a
batch before it appends it. If that takes longer than the failure timeout, it is replaced, and its successor gets the same
work.

| Script in `limits/` | Cause | Fix | Before | After |
| --- | --- | --- | --- | --- |
| `dead_jobs_snapshots_stop_a_committer_every_minute` | Releasing a snapshot walked all later entries of history, whatever their subject. All of a dead job's releases went in one batch. | It walks the subject's entries if those are fewer. Releases go oldest first, 256 at a time. | Turns of 11 to 40 s, for ever | Turns of 0.05 s |
| `overwrite_in_a_large_group_stops_each_committer` | For each box, the committer walked the whole group to see whether the array is a label. | One `LabelTest` serves the batch, and remembers each answer. | 6 or 7 expulsions, and no commit | Turns of 0.2 s |
| `full_history_stalls_every_node` | For each moment past the 10,000, every node walked all subjects and moments to choose the one to end. | The ledger keeps the subjects in order of their count and their oldest moment. | All nodes stood for 8 to 15 s | 0.4 to 0.6 s of work, and another client's longest write took 0.4 s |

The figures before are the tester's. Those after are of one run each, on a machine with a load of 60.

The same entries and moments go as before, so no level is needed. The ledger is worked out from the catalog, and is not
stored.

**Cost.** Each moment takes two more entries in the ledger's maps.

**What is left.** When history is at its bound on bytes, and not on moments, choosing each moment still walks them all.
A client that releases thousands of snapshots of one busy group newest first still makes each walk that group's later
entries. Neither was measured.

**Tests.** No test may assert on speed. `History` in `log_test` compares the entries that are kept, and the moment that
would go next, with a plain search. `SnapshotExpiry.ReleasesADeadJobsSnapshotsOldestFirstInBoundedBatches` checks the
batches.
