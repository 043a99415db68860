# Retention freed the wrong data, or missed some

**Found** in 0.3.0 by testers, which were models: the scripts below.

| Scripts | How it showed, and the cause | Fix | Tests, in `tests/python` |
| --- | --- | --- | --- |
| `cycles_hour_before_date`, `cycles_shorter_date_counts_as_oldest`, `cycles_day_first_short_year`, `cycles_names_unchecked_after_retain`, `cycles_takes_members`, `cycles_takes_variables` | The newest cycle, members or variables were deleted, since the digits in names gave the order. | [Cycles go by their dates](../group-rules.md#cycles), which costs a cycle's first step about 1 ms for each that is kept. | `test_retention.py` |
| `retain_misses_later_variable`, `retain_misses_later_member` | A later variable never expired, and a later member was not waited for, since a window was a fixed list of arrays. | [The window is the group's](../group-rules.md#windows). | `test_retention.py` |
| `restore_member_drops_its_steps`, `restore_drops_members_steps`, `restore_group_leaves_out_a_cycle`, `restore_deletes_a_cycle`, `restore_cycle_is_deleted_again` | A restore lost steps or cycles, since retention was in force while its copy grew. | [A restore expires nothing](../updates.md#restore), and its copy is no cycle. | `test_a_restore_drops_no_step` and `test_a_restore_deletes_no_cycle_and_its_own_stays` in `test_restoring.py` |
| `drop_picks_other_time_dimension` | A drop took the dimension that most variables had. | [`time` wins](../updates.md#drop), and otherwise a second kind of time means a refusal. | The first two of `test_dropping.py` |
