# A new variable stopped a tree whose root held only its times

**Found** by a fixer, which was a model, while it worked on serving.

**How it showed.** `run/time` and `run/m0/sst` were appended together. Once `run/post/diag` had joined, every append was refused for lacking it.

**Cause.** A group counted as running only if a variable directly in it had published a step.

**Fix.** It also does if its coordinate has grown, and an inner group that shares its steps has published one. Times that were stored ahead do not grow,
so members that start one after another beneath them are still waited for.

**Test.** `test_a_variable_is_late_in_a_tree_that_has_only_times_in_its_root` in `tests/python/steps/test_inner_groups.py`.
