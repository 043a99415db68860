# `at=` and `revert` by time gave cells of another time

**Found** by testers, which were models, in these ways: a time within a burst, a neighbour's burst, a purged or briefer variable of a group, a wrong date, a time before the upgrade or one that a recovery
had lost, and an overwrite among more than 32 pieces of a step, also in a restored array.

**Cause.** A missing moment passed for proof that nothing had changed, and a shared moment stood for all of its times.

**Fix.** `MomentAtTime` in `src/log/history_reach.cpp` alone judges a time. It refuses unless all since then is recorded, and gives the exact times of the nearest moments, which `at=` takes.

- Moments end only through `MomentBook`, which leaves a mark at each deed's name. So does a change to what keeps no history. A name heeds the marks above and below it, and not its neighbours'.
- Each deed has its own last time. The first change to a name that was quiet for a minute gets its own moment, and such moments are thinned apart from the others.
- A tile that meets the first tile of its moment begins another pass, so `a[0, 0] = 1` and `a[0, 0] = 2` are two moments.
- The log's clock notes a gap at the start of level 6, and at each recovery.
- The client compares its date with the cluster's. A stamp then stands for all times between its two readings.
- Boxes of partly written steps are joined exactly. Past 8,192 of them, a write counts as an overwrite.
- Other cycles or members are a deed.
- `open` searches again after it has taken its snapshot of the present. An overwrite between the two had shown. We found that by reading.

We first meant to give a deed its own moment unless the last moment had its name. Overwrites that go round 300 variables would then never share one, and would push out everybody's history.

**Tests.** `tests/python/undoing/test_history_times.py`, `test_stateful_histories.py` and `tests/cluster/test_history_clocks.py`. The tester's script of the upgrade waits for level 5, so we ran a copy that waits for 6.

**Cost.** One more request for each time. Times before the upgrade are refused, since 0.5.0 may have missed changes. One pass over many arrays takes up to 200 more moments.
Clocks that differ by under a second count as equal, so a time that near a change may fall on its other side.
