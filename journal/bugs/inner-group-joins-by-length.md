# An inner group joined its run's steps whenever their lengths were equal

**Found** by testers, which were models.

**How it showed.** A climatology in a run had a `time` of its own. When the run reached its length, or while both were empty, a window
freed its steps, a restart withdrew them, a wait on the ensemble hung, and the model's append or resize was refused. A climatology that
was filled beside an ensemble's members before they began took the window from them, and lost its steps.

**Cause.** `GroupSteps::Along`, the log's windows and three places in Python each took equal lengths for a shared dimension.

**Fix.** A group is marked for good once it shows that its steps are its own, and `SharesSteps` in `src/log/own_steps.h` is the one rule.
The log sets the mark where lengths differ at a publish or a new array, and where a group with its own coordinate meets one that has
begun. The client sets it where the first two dates differ. An empty group with its own coordinate grows only if it is given values.
Where it is in doubt which of two neighbours a window was meant for, both leave it.

The log's part had no caller at first, which a second tester found. It also warned that lengths alone would part a nest that commits just before or
after its run, and leave its cells under a restart's new times. So a group with no coordinate is marked only if it is made longer than its run, or gets two
steps ahead. A group that is stored or renamed into a run is judged by its dates, by the client.

**Rejected.** An earlier attempt refined the comparison of lengths, and failed since lengths coincide. Parting every group that has its
own coordinate would stop publishing a nest that is appended with its run.

**Cost.** A group with its own coordinate that is appended and published apart from its run is no longer covered by the run's calls. In doubt a member may keep all
its steps. A commit that publishes looks at the groups below its own, and publishing step 0 or 1 by index lists the group. Neither was timed.

**Left.** An undated nest that commits two steps ahead of its run looks just like a climatology, and is taken for one.
`test_a_restart_covers_an_undated_nest_that_has_run_ahead` showed that, until [runs went by coordinates alone](../declared-datasets.md). An undated group that is made while the lengths are equal is a late variable, as the run's coordinate governs it. A climatology
beside the members, and not in one, [still counts as a member](neighbour-holds-up-ensemble.md) for waits and restarts.

**Tests.** `tests/python/steps/test_inner_groups.py`.
