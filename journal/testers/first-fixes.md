# The first fixes since 0.5.0

The scripts are in `journal/testers/first-fixes` of commit `5317a989`.

The tester was a model. In one short sitting it tried to break the fixes for section 1 of the known bugs, at 661e6ed1.

Each script exits with 1 while its fault is there, with 0 once it is fixed or with `control`, and with 2 if it failed itself.

## Finds

None needs a fault. The causes, in the docstrings, come from reading the code.

| Script | Trigger | What you see | In 0.5.0 |
| --- | --- | --- | --- |
| `restart_discards_new_dates_beside_a_counter.py` | A run whose dimension's coordinate is a counter, with its dates in another coordinate, restarts from before its window with other dates | Appends of dates that never expired are acknowledged, and not stored. | Yes |
| `restart_shifts_a_member_with_its_own_window.py` | A run and a member with its own `retain` restart from before the window with other output times | One append stores them at different indices. `wait` for the returned index times out, and `latest` means another time in each. | No, a regression |
| `rerun_from_an_earlier_time_garbles_the_run.py` | A run with a window is run again, and its first output is earlier than before, as with finer output | Steps at the old times are discarded while older ones are kept. The times are out of order for good, so slices of dates fail in xarray. | No, a regression |
| `restart_with_many_steps_disorders_the_times.py` | After a restart from before the window, one append has both expired and new times, at a coarser rate | Times are there twice and out of order for good, so slices of dates fail in xarray. | No, a regression |
| `export_replaces_a_source_behind_linked_chunks.py` | `export --replace` over a Zarr store to whose files an attached store links, as after `cp -rs` | The export succeeds, and the attached cells raise `DataLoss`. | Yes |
| `revert_strips_a_restored_member_of_its_mark.py` | A part of a restored group is reverted after that group was replaced, and is moved under a window | The window frees its steps. | Yes |
| `longer_window_refuses_a_restart.py` | A window is made longer or ended, and the model then restarts from before it | Its first append raises `Dropped`. | Yes |
| `withdrawal_of_unpublished_steps_has_no_moment.py` | `unpublish` of steps that were written but never published | No moment is kept. An earlier time shows them withdrawn, and a revert to it does nothing. | Yes |

## What held

- Windows wait for a member that has only a mask, only inputs or only labels, and for empty members that share their group's times.
- Restored copies stay kept under a later `retain`, after `attrs.clear()`, a revert, and renames of a member, an array or a cycle out of them.
- Restarts from inside the expired period, one step at a time, with finer, coarser and shifted times.
- A mirror spares an attached inner group after eight kinds of change. An export from a backup spares that backup's sources.
- `checker_times.py 0 20` and `2 130`: 14 stories of 40 attempted changes, with times, reverts, their undo, purges and `keep_history`. It accepts every refusal, and no fault was planted to prove it.
- The earlier `room/checker_tiers.py`, with `7311 70 index unflushed` and `7312 70 kills index`: 23 repairs, 12 bad objects, 8,318 checked reads.

## Not tried

Notaries, old disks, etcd's members, old handles after a restore, `recover` on a backup, parity in a full archive, rights, wrong clocks,
S3, upgrades, Fortran and C++. There was no run under concurrent load with pauses or partitions.

## Leads

- Seen once: a member whose only array is a mask with `order="x"`, or whose own member has published while it has no variable, does not hold up the window. The manual may excuse both.
- A restart with other times skips indices that are never published, so a follower that waits for each index would hang.
- The loss beside a counter may also strike NEMO's repeated `time_counter`, and dates that are rows of characters.
- `Guard._used_by` ignores `DataLoss`, so an export may replace a source while its manifest is lost.
- `check_removable` serves only exports, and `Condensed` forgets new names once a commit has over 32 deeds.
