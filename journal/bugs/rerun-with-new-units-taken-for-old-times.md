# A rerun that counted from a new date was taken for the old times

**Found** by a tester, which was a model.

**How it showed.** A rerun withdrew all steps, set `units` to its own date, and counted from zero again. Under a window its first appends were acknowledged and not stored. With no window, `resize` kept the old run's cells.

**Cause.** An append compares counts, and nothing remembered that the withdrawn ones had other units.

**Fix.** From level 6 on, new units for an array whose steps are all withdrawn mark those steps as `redated`. An append takes them to have no time. Refusing the units would have broken programs that work.

**Missed at first.** Another tester, also a model, set the units before the `unpublish`, and lost the same appends. We had taken that order for a correction of the whole axis.
Now the next call decides: `unpublish(0)` begins another run [if a window has freed steps](corrected-units-erased-cells.md), and an append, a publish or a later `unpublish` goes on with this one. A correction that is taken for a rerun costs only the withdrawn cells of the steps that it replaces.

A run's `unpublish` still read its nest's marked steps as new times, and so withdrew the whole nest. The freed ones have no time there either (`test_a_rerun_from_a_new_date_goes_by_its_new_times`).

A restore also lost the mark. It now sets it again, on all withdrawn steps if any had it.

**Since then.** [One model of steps](../one-model-of-steps.md) stores every append, so only units that follow the `unpublish` still mark steps.

**Tests.** `test_a_rerun_that_counts_from_another_date_has_new_times` and the two after it, and `test_a_restored_rerun_still_counts_from_its_new_date`.
