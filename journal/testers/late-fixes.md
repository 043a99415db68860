# A test of the late fixes

The scripts are in `journal/testers/late-fixes` of commit `5317a989`.

The tester was a model. It had about 15 minutes, and ran its probes on d7298944 and on 49df8c57, from before the fixes.

## Finds

Each script passes with `control`. All but the last are regressions, which 0.5.0 lacks.

| Script | Kind |
| --- | --- |
| `exact_half_minute_is_overwritten.py` | A loss, or with `append` a refusal. |
| `timestamp_shifts_a_restart.py` | Steps land at wrong indices. |
| `masked_part_beside_a_marker_hangs.py` | A commit fails after 30 s, each time. |
| `tickets_made_ahead_are_refused.py` | A refusal. |
| `last_block_beside_an_append_is_refused.py` | A refusal, which may be meant. |
| `rerun_of_wrf_with_another_scalar_is_refused.py` | A refusal. |

## What held

- Two datasets and a best series stayed open through two recoveries. They gave the kept steps and refused the lost ones. An older ticket was refused.
- A run waited for a variable that was restored in place.
- Old handles followed new markers in three kinds of masked write, and a new packing.
- Nine float32 clocks near their resolution took all of their distinct times.
- Series and tiles of six datasets went by valid times, WRF's text or `XTIME`, one also under a window and after an unpublish.
- Three GRIB files kept spreads and errors apart, and analyses with their forecasts.

## Leads

- A repeated WRF or ROMS file of an expired time is accepted in a restart, and shifts the later steps by one.
- Text dates of a 360-day calendar, such as February 30, are null in a series, and a tile passes over them.
- A tile of one forecast with leads and valid times now shows the last lead by default. It showed the first.
- A restart that changes only a wall clock, `elapsed_time`, makes an open dataset refuse those steps.
- Restoring one variable from an older backup takes its run's `latest` back, from 4 to 0. Its effect on finished cycles was not tried.
- The fix of drains was only read. C, Fortran, mirrors and mixed releases were not tried.
