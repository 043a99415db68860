# Groups that traded names counted as restarted

**Found by** CI, before any release had it, where two fixes met.

**How it showed.** While another client kept swapping two groups, a `drop` by date failed after 30 s: "other clients appended first".

**Cause.** One fix made a group's restarts a condition of such a drop. Another counts it as a restart when a label comes into a group. That went by the group's name,
so a label that moved with its own group to a name in use had "come".

**Fix.** It goes by the group's id. Our first form took every array's parent for a group, which that of a layout's copy is not. A rename then stopped all nodes, and CI caught that too.

**Test.** `test_dates_are_those_of_the_handles_own_group_during_renames`, which failed.
