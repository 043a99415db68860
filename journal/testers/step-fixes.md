# Fixes of steps, history and the archive

The scripts are in `journal/testers/step-fixes` of commit `5317a989`.

The tester was a model. It had half an hour for the last fixes before 0.6.0.
Each script exits with 1 while its fault is there, and `control` leaves the trigger out.

## Finds

All but the third passed before those fixes.

| Kind | Script |
| --- | --- |
| Loss | `repair_passes_over_cells_from_before_an_old_recovery.py`, which needs 0.5.0 in UPWELL_OLD |
| Loss | `respelled_units_erase_cells_at_a_restart.py` |
| Loss | `undoing_one_delete_ends_the_undo_of_another.py` |
| Wrong | `rerun_never_publishes_a_members_first_step.py` |
| Wrong | `rerun_publishes_yesterdays_step_of_a_coarser_member.py` |
| Wrong | `rerun_by_index_cannot_publish_its_nest.py` |
| Wrong | `restart_skips_a_mean.py` |
| Wrong | `publish_passes_over_a_slow_member.py` |
| Jam | `ballast_goes_before_anything_is_deleted.py` |
| Refusal | `transaction_cannot_convert_its_times.py`, which was fixed meanwhile |

## What held

- `checker_dates.py` made 13 kinds of change under three wrong dates, which a stop then mended. Of 78 times, 60 were answered rightly and 18 refused.
- Two runs of `undo-room/checker_full.py`, with kills, damage and lost indexes, made 2,814 right reads.
- One run of `recovery/checker_operator.py` made 12,998 right reads.
- In `recovery/checker_twins.py`, 59 of 60 restored runs behaved as their originals.
- Appends judged nine pairs of oddly spelled units rightly.
- `repair` succeeded on a closed cluster, and on a full archive after 32 s, with its warning.

## Leads

- `checker_twins.py 9020 1`: after a restore and a longer window, only one twin accepts an expired time. The other raises `Dropped`. It did so before the fixes too.
- With 2 MiB of writes waiting, 4 MiB of ballast do not let a delete free a full archive. That is no regression either.
- Hung packs and moves through parity were only read. The later fixes of restore and drain were not tested.
