# Bit rounding changed what is missing, and dates

**Found** by testers, which were models: twice before 0.4.0 was released, and three times in it.

**How it showed.** Before the release, a `missing_value` that the same transaction set was rounded and then read as data,
and `restore` rounded cells that had been stored unrounded. In 0.4.0, the same befell a marker that came after the
cells, or with the commit of their ticket. Water at -1.8 °C, which was `valid_min`, was rounded below it and masked.
And bounds of time that had not been decoded were rounded to other days.

**Cause.** The writer rounds by the attributes that it can see, and nothing kept them from changing afterwards. The first fix
only let it see its own edits, which was one case of that. It also knew nothing of limits, units of time or bounds.

**Fix.** A value stays as it is if rounding would move it to, from or across a limit. The limit is taken as the nearest
cell, since no cell lies between the two. From level 5 on, `log/rounding_rules.cpp` keeps three rules:

- An array that may hold rounded cells gains no marker and no limit.
- A write lists the markers and limits that it spared, and commits only if the array has no others.
- No edit makes a rounded array hold times, a dimension's labels, or the bounds of another array in its group.

A restore does not round, and leaves out the `keep_bits` of times and bounds that an older cluster had rounded.

**Options.**

| Option | Why not |
| --- | --- |
| Let the committer of tickets compare the attributes | It misses a marker that another commit sets between a ticket and its commit. |
| Refuse only a late marker that rounding changes | Rounding also moves other values to a marker that it leaves alone. With 12 bits, -999.01 becomes -999. |
| Send a digest of the markers with each write | Removing a marker harms nothing, yet would refuse writes under way. |
| Never round times, without a refusal | It drops a setting in silence. |

**Cost.** A `valid_range` cannot be added to a rounded array that has been written, even where it would do no harm. A client of
0.4.0 lists nothing and spares no limits, so the second rule does not cover its writes. Its ticket is refused if the same commit adds a marker.
It passes if an earlier commit did, since the log does not keep when an attribute was set. Speed was not measured.

**Tests.** `tests/python/arrays/test_rounding.py` and `tests/unit/log/rounding_rules_test.cpp`.
