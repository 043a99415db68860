# A recovery forgot that the cluster keeps three copies

**Found** in 0.7.0 by a tester, which was a model. After `rebalance --copies 3` and a flush, `recover` gave a cluster with two copies, and `status` called it safe.

**Cause.** A flush stores a new recovery point only after a change, or after a record that `Checkpointer::IsRepair` names. The record that sets the number of copies was neither. [A forgotten drain](recovery-forgets-a-drain.md) was of the same kind.

**Fix.** `IsRepair` names it.

**Test.** `RecoveredSettings.KeepTheNumberOfCopies`.
