# recovery: the operator's tools and the archive at 49df8c57

The scripts are in `journal/testers/recovery` of commit `5317a989`.

The tester was a model.
Each script exits with 1, and with 0 under `control`. Its docstring has the promise and the cause. Causes come from reading, and no fix was built.

## Finds, worst first

| Script | Class | It takes | In 0.5.0 |
| --- | --- | --- | --- |
| restored_variable_is_no_longer_awaited | Fill shows as published, and yesterday's cycle expires early | Restoring a deleted variable to its own place | Yes |
| drain_gives_up_a_write_that_history_needs | An acknowledged write is lost, with no `lost --accept` | Both holders down, a mistaken delete, and a drain | Not shown; new by reading |
| open_dataset_gives_other_days_after_recover | Cells under other dates | A dataset that stays open through a plain `recover` | Yes |
| restored_rerun_shows_yesterdays_cells_under_new_dates | Cells under other dates; with `window`, a refusal | A backup amid a rerun with new time units | Yes (`window` was not run) |
| recover_lists_the_old_steps_for_a_lost_append | The report names none of the lost steps | Chunks of several steps | Yes |
| cold_recovery_point_fails_later_backups | Backups exit with 1, and free nothing | An earlier moment's point in a cold class of S3 | Yes |

## What held

- `checker_operator.py SEED SECONDS [s3]`: 6 runs of 1,800 s in all, half with the archive and the backup in `bucket.py`, a mock of S3. About 200,000 reads of the present,
  of snapshots, moments, backups and restored copies agreed with a model. They lay among 466 reverts, 73 backups, 38 recoveries, and 132 turns that killed two nodes or started them again.
  It also adds layouts, attaches files, loses objects, gives writes up, drains nodes and changes the number of copies. The counts include turns that did nothing. `plant` is caught.
- `checker_twins.py FIRST COUNT`: 49 of 50 restored runs behaved as their originals under the same random calls. The other is the first lead.
- Once each:
  - Restores of attached arrays after a drop and the deletion of a file, after a restart, and with a Zarr store that had grown, changed or lost a chunk.
  - `attach --replace` still refused a dataset with writes after a purge, and after three kinds of revert.
  - Layouts of a rounded array with markers, and of a late variable under a restart and a revert.
  - Restored members, cycles and whole forecasts under windows and `retain_cycles`. A changed time coordinate or changed bounds refused the restore.
  - Snapshots from before a `recover` were refused, and so was a `to_upwell` that was computing during it.
  - `up` after an interrupted `recover` had every write. A bucket with a rule of expiry was refused as a destination. Empty arguments were refused.

## Leads

- `checker_twins.py 211 1`: a restore joins withdrawn steps that were passed over with those right after them. The next append then takes another step than in the original. No published cell differed.
- `checker_twins.py FIRST COUNT variable` did not run to its end. It also reports that a restored variable has no window, which is as documented.
- A restore takes a variable back under a coordinate whose `positive` has changed from up to down. Seen once.
- `recover` calls an array that a lost revert had brought back "created after the recovery point". Seen once.
- By reading only:
  - A client that is idle through `recover --from` and then a plain `recover` is not refused, if it was of era 1 already.
  - A backup succeeds in silence while only history lacks a write that stopped nodes have.
  - A restored copy inside a restored group keeps a mark with the old ids.
- Not tried: the server and mirrors after `recover`, users' rights beyond bad arguments, sources in S3, multipart uploads, Object Lock, a full archive, and the loss of both copies of an index page.
