# A nest that another part began never had its first step published

**Found** in the unreleased 0.4.0 by a tester, which was a model, with Fortran and MPI.

**How it showed.** Rank 0 appended to a run while rank 1 resized and wrote its nest. The first step was never published, and a wait for it never ended.
Reading the code showed the opposite case: a transaction that added and published a run's first step was refused beside an empty climatology.

**Cause.** An append leaves out an empty inner group that it has no values for, and cannot see other parts. `publish` left out none.

**Fix.** Both publish such a group's step only if the commit as a whole has given it that step. The log decides, after all other edits.

**Cost.** While a cluster has 0.3.0 nodes, a part publishes the step outright, and is refused if it does not exist by then.

**Tests.** `test_a_nest_that_another_part_begins_has_its_first_step_published` in `tests/python/steps/test_c_appends.py`, and
`test_a_first_step_is_added_and_published_at_once_beside_an_empty_inner_group` in `tests/python/steps/test_inner_groups.py`.
