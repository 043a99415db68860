# The best series of cycles with a nest was empty

**Found by** a tester, which was a model (`times/best_of_cycles_with_a_nest_is_empty`). There was no error.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With `inner="nest"`, where the nest is a member of its cycle. This worked in 0.5.0. | Since [members that have not begun are awaited](views-lend-what-a-cycle-lacks.md), the view waited for `nest/nest`. | If cycles have the inner group and no member has, the view has no members. |
| With a member of daily means, whose times are noons. | Each time had to be in the cycle's own run too. | [Fixed later](../declared-steps.md#the-best-series-of-a-cycle-with-means). We first awaited that run only where it had room for the time. The stateful test of all readers showed that `best` then also gained every hour of a finer nest, with gaps in the cycle's own variables. So that was undone. |

Leaving out only the member that `inner=` names would not do, since a second nest beside it would be awaited for ever.

**Left.** Members that share no time give an empty series, as the manual says. Choose among them with `members=`.

**Tests.** `test_an_inner_group_may_be_a_member_of_its_cycle`.
