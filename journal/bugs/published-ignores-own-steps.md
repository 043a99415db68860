# Readers gave an inner group its run's steps and labels, though it had its own

**Found** before 0.4.0 by a tester, which was a model (`published-cuts-inner-group-by-its-runs-steps`).

**How it showed.** A daily group lay in an hourly run, and for the moment had as many steps. `xr.open_groups(run, published=True)` showed
its withdrawn and unwritten steps, and left out published ones. If it had no coordinate, an export gave it the run's times, and an
open dataset refused its cells when those times changed.

**Cause.** These readers compared lengths, and ignored the mark that says that a group's steps are its own.

**Fix.** `published=True` uses the rule that appends and exports use. The searches for labels in the groups above stop at the mark.

**Cost.** None.

**Test.** The two tests of `with_own_steps` in `tests/python/reruns/test_open_datasets.py`.
