# A cycle that restarted later pushed a newer one out

**Found** in the unreleased 0.4.0 by the long run of the [stateful test](../stateful-test.md) (seed 1671330), which a model wrote.

**How it showed.** The cycle of the 6th restarted with a first time on the 7th. With two cycles kept, the 8th then deleted the 7th.

**Cause.** Cycles go by their first published time, and a restart can change that.

**Fix.** If one of two cycles has restarted, and their names and times disagree, neither counts as newer. The first try left out the restart,
and failed the test of misleading names, where the times must win. Where names hold no dates, the times are all there is.

**Cost.** A group may keep a cycle more, until the next is plainly newer.

**Test.** `test_a_cycle_that_restarts_later_does_not_push_a_newer_one_out` in `tests/python/windows/test_joining.py`.
