# Appends and restarts ignored a time that is not named after its dimension

**Found** in the unreleased 0.4.0 by a tester, which was a model (three scripts).

**How it showed.** With WRF's `XTIME(Time)`, a retried append was stored twice, and a restart that kept the time wiped the cells. An open
dataset gave another time's cells along a second time axis, or beside a constant second time. A plain write could change
a withdrawn step's time once its coordinate was published again.

**Cause.** The planner knew only the index. The guard of an open dataset watched one dimension and one label. The check of a plain write
looked at the coordinate's withdrawn steps, and not the group's.

**Fix.** If no index holds dates, the coordinates that do are labels, and the one that varies most places the append. It is
refused as a repeat only if the dimension's name has "time" in it, and no time has repeated so far. The guard watches every label of every
dimension that orders a variable. A plain write that changes a label lists the group.

A first try counted any array of times, and refused an append to a plain variable of dates. A second refused a repeat along any dimension, and a
tester found that members with one reference time could then not be appended. Along `member`, `obs` or `step`, a retry cannot be told from a new row.

**Cost.** Along a dimension that is called a time, the first repeat of such a coordinate needs `repeat_labels`.

**Test.** `tests/python/reruns/test_restarts.py`: the tests with `unindexed`, the second time axis, and the plain write.
