# One client's hold let everybody's abandoned writes commit late

**Found** in 0.3.0 by a tester, which was a model (`core/unknown_write_commits_after_write_window`).

**How it showed.** Writes that had ended as `OutcomeUnknown` lay in a paused node. Three write windows later they committed
over newer, acknowledged values, because an unrelated `to_upwell` was running.

**Cause.** A hold on prepared parts stopped the one horizon that judged every change.

**Fix.** While a hold lasts, the committer also logs a write horizon, which moves on. A change is judged by that. A commit of
tickets says when it was asked for, and only its parts get the held horizon. It is logged, and not only kept by the
committer, so that a new committer knows it.

**What is left.** The rule needs level 4, and a client of 0.3.0 does not say when it asked to commit its tickets. A hold
still delays the freeing of dead writers' cells.

**Cost.** One more small record for each horizon during a hold.

**Test.** `PreparedParts.TheirHoldDoesNotKeepALateCommitAlive`.
