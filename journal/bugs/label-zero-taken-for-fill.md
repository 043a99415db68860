# A withdrawn step at hour 0 was taken to have no time

**Found** in the unreleased 0.4.0 by a tester, which was a model (testing restarts).

**How it showed.** With the hours -12, -6 and 0, a restart that kept them wiped hour 0, and a later hour overwrote it.

**Cause.** `ReadLabels` took every unpublished zero at the end for fill.

**Fix.** A zero is a label if the fill is not zero, or if the labels before it lead up or down to it.

**Cost.** None that was measured.

**Test.** `test_a_last_step_at_hour_zero_keeps_its_cells`.
