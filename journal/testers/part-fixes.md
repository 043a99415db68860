# A test of the fixes to parts and readers

The scripts are in `journal/testers/part-fixes` of commit `5317a989`.

The tester was a model. No find needs a fault.

## Finds

| Script | What happens | Caused by a fix? |
| --- | --- | --- |
| `new_step_still_overwrites_anothers_append.py`, also with `two` or `fresh` | A part for a new step overwrites the one that another client has published. | Only with `fresh` |
| `last_step_after_a_restart_differs_by_variable.py`, also with `order` | After a restart, `-1` misses the added step in a new variable, or one that is ordered otherwise. | No |
| `slice_of_a_step_added_meanwhile_is_lost.py` | A rank's slice is lost if another rank adds the step outside its part. | No |
| `ticket_for_a_diagnostic_that_lags_is_refused.py`, also with `retry` | A harmless ticket is refused, and a repeated commit is told to prepare the next step. | Yes |
| `old_server_changes_served_cells.py` | A server of 0.5.0 gives two values at one address after a valid range changes. | Yes |
| `rough_start_repeats_the_hours_of_best.py` | A start in float32 seconds makes `"best"` repeat hours. | Yes |

## What held

Most probes ran on the code from before the fixes too, on clusters of three nodes.

- Parts with stale handles agreed on the last step in 6 cases.
- Tickets of 0.5.0 committed beside new ones, by either client, in 14 of 16 cases. The other two are the first lead below.
- First labels of another name committed in 48 of 54 cases. The others had more labels than a rank can list, as the manual says.
- 12 reverts of rounded arrays were exact, 4 of them by a client of 0.5.0.
- 200 weighted reductions beside appends were right.
- The new server answered 410 after each of 21 changes to a valid range or a packing.
- An open dataset refused the changed step after each of 11 kinds of change to a large coordinate, including reverts.
- Views lined up in 14 of 16 encodings of a start or of valid times.
- 59 random upserts, appends and regions amid restarts, about half of them with dask, lost nothing.
- Tracks' series had the right values with depths, a window, a missing place and a restart.
- Six kinds of pickled object of a deleted array could be unpickled.

## Leads

- After a restart, `-1` in a ticket of 0.5.0 and in a new one are different steps, and they commit together.
- After a restart, `[:-1]` includes the step that `-1` means.
- The manual's `part.resize(sst, time=step + 1)` is refused after a restart that withdrew several steps, since shapes only grow.
- The series of a track along `obs`, with `time(obs)`, has indices and no times.
- The README's known issues still list the three needless refusals that were fixed.
- Not tried: nodes of 0.5.0, ranks that wait through a restart or a change of committer, ranks in C or Fortran, and widened ranges in views.
