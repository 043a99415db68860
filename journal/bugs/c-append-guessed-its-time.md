# An append from C or Fortran guessed where its time goes

A tester, which was a model, found it in 0.3.0 (`languages/append_overwrites_other_time_axis`,
`append_dates_only_one_inner_group`). One append overwrote the dates of `time_daily`. Another published two inner
groups, and dated only one.

**Cause.** It took the best-ranked dimension and one coordinate, even where a second was as likely.

**Fix.** A dimension named `time` wins, as for [a drop](../updates.md#drop). A group whose inner groups have times of their
own is refused.

**Cost.** Such a program must append to each inner group.

**Test.** `test_a_c_append_dates_the_right_steps_or_none` in `tests/cluster/test_installed_tree.py`.
