# operator: backup, restore, recovery and users at f0f97230

The scripts are in `journal/testers/operator` of commit `5317a989`.

The tester was a model. Each script exits with 1, and with 0 under `control`. Its docstring has the promise and the cause.

## Finds, worst first

| Script | Class | It takes | The rule |
| --- | --- | --- | --- |
| steps_attached_after_a_revert_read_as_fill | acknowledged cells read as fill | Import, append, revert, `attach --append` | Shapes can shrink, so a source holds from the version of its attach, and covers what was cleared before. |
| snapshot_shows_files_attached_after_a_revert | a snapshot changes | The same, with unwritten steps in a snapshot | The same. |
| revert_past_an_attach_crashes_every_node | all nodes die; a restart loses nothing | The same, and an undo | The same. An array may gain its source later. |
| overwrite_of_a_restored_array_has_no_history | undo is lost | A restored array with land, over 32 chunks a step, unpublished | A copy has the original's fillings, or none. |
| restore_names_half_a_copy_after_its_staging_is_cleared | exit 0 with arrays missing | Clearing `.staging` during a restore; a race | The last commit expects all that was copied, by id. |
| restore_by_a_user_puts_cells_under_other_times | wrong answer | A user who may not read the group above | Labels that cannot be checked are not absent. |
| restore_puts_cells_under_another_projection | wrong answer | Another pole for a rotated grid | Compare all attributes that give a label its meaning. |
| time_that_a_recovery_lost_shows_older_cells | wrong answer | Any `recover` that loses an overwrite | History does not reach across a recovery's gap. |
| restore_drops_the_checksums_of_attached_files | wrong cells; with `touched`, `DataLoss` | A source of over 4 GiB, and rot or a `chmod` | Checksums belong to their part: they are copied, doubled and forgotten with it. |
| checksums_of_a_lost_append_outlive_a_recovery | `DataLoss` for a sound file | Such a source, and `--from --at`, or with `etcd` a plain `recover` | The same. |
| one_lost_object_makes_attached_cells_unreadable | `DataLoss` | Such a source, a `chmod`, and one lost object | The same. |
| restore_recuts_attached_chunks_and_loses_their_checksums | `DataLoss` | Sub-chunks, an attached file of any size, and a `chmod` | A copy has the original's grid. |
| keep_history_for_a_month_keeps_a_minute | undo is lost | The slip `1M` | Refuse `M`, and say what is freed. |
| restored_copy_skips_steps_of_the_store_that_it_follows | steps are left out | A store without times, and steps appended in Upwell | A copy's source ends where the original's does. |
| one_object_that_gives_errors_stops_every_backup | failed calls | One object that answers 500 | One rule for objects that keep failing, in nodes and tools. |
| open_archive_ignores_parity_for_an_object_that_gives_errors | one failed read | The same | The same. |
| doubled_slash_gets_a_backup_past_its_guard | another cluster's write-back stops | Two slips | Refuse prefixes with empty or dotted parts. |

## What held

- `checker_attached.py FIRST COUNT [repair]`: 246 datasets and about 3,500 calls, with 527 attaches, 382 restores and 169 reverts. 90 datasets also had windows. 36 lost every page
  of the index, and were repaired. It leaves out the trigger of the first three finds. `plant` is caught.
- `checker_s3.py SEED SECONDS`: 3 runs, 630 s, one with etcd 3.5. The archive and the backup lay in `bucket.py`, a mock that spoiled 809 of 82,500 requests, also by applying them late.
  86 backups, 6 more under a quota and 2 killed, 20 bad objects in the archive, and 16 recoveries, 6 of them from a backup. All 269 comparisons agreed. `plant` is caught.
- With etcd 3.5, five members and three copies: 14 restores and backups while a node was killed, and 2 recoveries from a random member.
- A server that ran through `recover --from-etcd`, `recover` and two `recover --from`, with etcd 3.5: old addresses gave 410, suspended and revoked users were refused, and reverts worked.
- Once each:
  - A full bucket, and one that refused changes, kept their history and allowed backups. The full one also served a lost pack from parity, after a restart too.
  - On SeaweedFS: a chunk of 20 MiB, a prefix with odd letters, and `recover`.
  - `restore` and `up --from` with a pack or a recovery point that answers 500, `AccessDenied` or `InvalidObjectState`.
  - A write that only two stopped nodes had came back after `recover`. `--from-etcd` with an earlier life's directory was refused by the nodes, and lost nothing.
  - `recover --from` a backup from before two drains; a drain of a closed cluster; a mirror after `recover --from`; restores with and without the right to attach.
  - Following a grown Zarr store from a restored copy, and a restart over restored variables.

## Leads

- With a key that may not write, a node does not use parity for a missing pack, since it first stores a probe. `backup` does. Seen once; no script.
- History in a backup expires within seconds of `open_archive` if it is older than its time. Seen, and no wrong cell.
- `upwell backup` still accepts folders inside the cluster's archive. No harm was seen.
- By reading only:
  - `rename` shares `MeanTheSame` and `AddAbove` with `restore`, and so probably both holes. Neither compares `formula_terms` or `positive`.
  - `S3Archive::Put` takes a multipart upload that has gone for done if the name exists, which a damaged object's does.
  - A restore drops the marks of unlabelled steps, and `keep_history`. It fails for an array whose runs of steps take over 1,000 KiB.
  - A backup deletes parity that is in a cold class as damaged, and cannot make it again for packs that only earlier moments need.
- Not tried: sources in S3 under restores, mirrors and served addresses after the first find, real quotas, Object Lock, and a request that hangs for good.
