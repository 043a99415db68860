# Bit rounding changed markers of missing cells

**Found** in the unreleased 0.4.0 by a tester, which was a model (two scripts).

**How it showed.** A `missing_value` that the same transaction set was rounded, and then read as data. `restore` rounded cells that had been stored unrounded.

**Cause.** Rounding went by the stored attributes alone, and a restore wrote as any client does.

**Fix.** It takes the transaction's own edits into account, and a restore does not round.

**Cost.** None that was measured.

**Test.** `test_a_marker_that_the_same_commit_declares_is_not_rounded` and `test_a_restore_rounds_no_cell_again`.
