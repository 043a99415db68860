# A commit left out the publish of an inner group's first step

**Found** in the unreleased 0.4.0 by a tester, which was a model.

**How it showed.** A run and its means, which are dated between its steps, were made at their full length and published step by step. The means' first step
was never published. With `run.publish` alone, none of theirs was.

**Cause.** Where the dates showed that an inner group's steps were its own, the client erased that group's publishes from the commit, also those that the
user had asked for by name. And other dates alone parted a group that was plainly being written with its run.

**Fix.** No edit is erased. A group whose first step is written and whose last is not stays in its run's steps.

**Cost.** The run's first `publish` also publishes that step of a climatology of the same length, as in 0.3.0.

**Test.** `test_means_with_other_dates_that_are_written_with_their_run_are_published` in `tests/python/steps/test_inner_groups.py`.
