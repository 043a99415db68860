# Views hid steps, took a cycle too early, or put a field on another grid

**Found by** testers, which were models. The scripts are in `datasets/`. The last two rows came from reading the code.

| Script | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `best_skips_a_cycle_that_has_its_own_variable` | Storing an ensemble's mean made `best` give yesterday's forecast. | The view took the members out of a listing, and left their count in. | It asks `GroupSteps.without_members`. |
| `best_of_an_inner_group_has_gaps_where_a_window_dropped` | NaN where an older cycle has the time. | The view's own rule took a borrowed `time`, or a late variable with no cells, for a variable that still had the step. | It asks `_runs.shown_steps` for each variable. For `best`, late ones do not count. |
| `best_with_members_loses_those_that_start_late` | With `members=`, a cycle took over with one member. | Any choice set the count to zero. | The chosen members are awaited, unless the cycle is full with others. |
| `view_puts_a_parents_field_on_its_nests_grid` | A run's field lay at its nest's latitudes, and a shared mask was upside down. | Only the deepest level's copies of a coordinate were compared. | So are those of every higher level that shows something along it. |
| None | `best` passed over a member without variables, for which `latest` waits. | The view looked only at members that had steps. | It asks `GroupSteps.lacks_members`. |
| None | A served view gave numbers for land where each cycle alone gave NaN. | Cycles with different packing are unpacked, which drops a valid range in counts without applying it. | `packing.Mask` is applied first. |

**Test.** `tests/python/views/test_views_of_parts.py`, and the suite `readers` in `tests/python/stateful`.

**Cost.** A view of a run and a nest with another grid of the same size is refused, where it was wrong. One of them must be left out.

**Not changed.** A variable in `drop_variables=` still decides what its run has published, as it does for `latest` and `published=True`. The manual said
that it "is not looked at", which meant its comparison between the parts, and now says so.
