# An upsert stored a time twice, and kept the old forecast

**Found** in 0.5.0 by a tester, which was a model (`datasets/upsert_stores_a_time_twice_and_keeps_the_old_forecast`).

**How it showed.** Two bulletins in float32 days gave 128 steps for 96 hours. A dataset in float64 days grew when it was upserted onto itself.

**Cause.** Labels were compared by their bytes, and floats count one time in many ways.

**Fix.** The views' rule holds for writes: a float that is as near to a whole second as its type can come is that second. `matching.py` asks `Clock.ticks`, and replaces each given time by the stored cell that
stands for it, so that upserts, regions and the comparison of labels can go on comparing cells. Appends are planned in C++ for all languages, so `ParseLabels` has the rule too.

That alone does not mend the bulletins. Their times are stored as float64 seconds, with float32's errors of some milliseconds in them. So an array notes that its first times came from float32 days, hours or minutes, and
those get float32's slack. So do times that come from such a file later.

**Not chosen.** Storing the whole second would be simpler, but a time must read back within 10 µs of what was written.

**Cost.** An upsert reads a coordinate of floats twice. An append of such rough times reads the coordinate once more.

[Later finds](one-hour-was-two-times.md) gave the rule its present form.

**Tests.** `tests/python/datasets/test_equal_times.py`.
