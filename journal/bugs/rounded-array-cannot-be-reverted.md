# A rounded array with a valid range could not be reverted

**Found by** a tester, which was a model, in [testers/core](../testers/core.md). `revert` told the newest client to upgrade. 0.5.0 does not have this bug.

**Cause.** Level 6 refuses cells that do not say which limits their rounding has spared, since clients of 0.4.0 spare none. A revert copies stored cells and rounds nothing, so it says nothing either.

**Fix.** `WriteChecker` leaves a revert's parts out of the checks for such clients. Having the client note its rounding would have left the reverts of 0.5.0's clients refused.

**Test.** `test_an_overwrite_of_rounded_cells_with_a_valid_range_can_be_undone`.
