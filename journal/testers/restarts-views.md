# Restarts, times, packings and views

The scripts are in `journal/testers/restarts-views` of commit `5317a989`.

A model wrote these notes and scripts. It tested 573cc6c2, and ran each program on 2028dc99 too.

## Finds

All are regressions. Each script exits with 0 at 2028dc99, with 1 at the commit tested, and with 0 for `control`. Its docstring gives the cause.

| Rank | Script | What happens |
| --- | --- | --- |
| Loss | `upsert_of_the_next_minute_overwrites_the_last` | Distinct float32 times become one, and up to 3 of 12 steps are lost. |
| Loss | `exact_times_are_rounded_after_one_float32_file` | The exact 02:00:00 overwrites the exact 02:01:30. |
| Wrong answer | `publish_on_a_run_skips_its_means` | A member of means lags, and one of its steps is never published. |
| Wrong answer | `export_of_a_view_gives_land_as_numbers` | Land is -999 if cycles spell one valid range in two ways. |
| Wrong answer | `series_is_empty_after_drop_encoding` | Limits in counts mask unpacked values, as they would in netCDF4. |
| Refusal | `append_with_a_wider_range_ends_addresses_and_views` | A plain append gives readers 410 and `Dropped`. |
| Refusal | `second_packed_file_is_refused_for_an_invented_marker` | A later file uses the count that became the marker. |
| Refusal | `restart_refuses_earlier_steps_of_an_open_dataset` | Steps that were written once raise `Dropped`. |
| Refusal | `view_is_refused_for_an_added_coordinate` | An auxiliary coordinate is taken for a renamed one. |
| Refusal | `view_is_refused_for_the_same_projection` | A mapping has another name, or states a default. |
| Refusal | `ticket_is_refused_for_labels_that_agree` | Labels that were stored meanwhile are compared bit for bit. |
| Refusal | `ensemble_is_refused_for_one_early_time` | One early interval bars calls on later steps. |
| Refusal | `undecoded_times_are_refused_for_a_spelling` | Equal counts are refused for the spelling of their units. |
| Refusal | `series_refuses_what_it_answered` | A series fails for xarray's own time, a mooring at 0 N 0 E, or units that mention the west. |

## What held

These were throwaway probes, and are not kept.

- In 96 random stories of up to 22 calls, with appends, restarts at other rates, changed windows, members, nests, `XTIME` and falling times, no published cell was wrong, no time was out of order, and no append's last step was missing. Three ended in the new refusal "append them one at a time", each with a member that has its own window. Two of those passed at 2028dc99, where 12 of 101 stories failed.
- Sixteen regions that each widen a valid range were all stored, from eight threads and through dask.
- Tickets, a collective write and a delayed `to_upwell` outlasted the rename of their hidden cycle.
- Series gave the same answers as before for 15 kinds of units and calendars, and for 7 types in a group and in both views.
- Fourteen kinds of weights gave the same means. Tickets passed with five kinds of text labels, stored before, with or after them.

## Leads

- One file of quarter hours in float32 "days since 1900-01-01" shows 00:15 in a view if it was imported, but 00:20 if `to_upwell` stored it. The first find has the same cause.
- With `members=slice(0, 3)`, `"best"` now leaves out an old cycle that had only two members. That may be meant.
- An open view now raises `Dropped` once its cycle is moved to another forecast that spells the same date otherwise.
- Counts assigned as `decoded.copy(data=counts)` are now refused, since they keep the encoding.
- Fortran, mirrors, tiles, the public's hidden steps and faults of nodes were not tried.
