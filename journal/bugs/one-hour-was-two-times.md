# One hour counted as two times, and two times as one

**Found by** testers, which were models, in three rounds after [the first fix](upsert-stored-a-time-twice.md). The fixer found the last row.

| How it showed | Cause |
| --- | --- |
| An upsert stored times twice if they were float32 days, months from their epoch. | Such a float misses its time by seconds, and was taken for the nearest second. |
| Upserts and views had 144 steps for 96 hours of a clock that adds 1/24 at each step. | The slack was one unit in the last place. |
| **An upsert of 01:00:00.2 overwrote 01:00:00.** | New times got the slack of the stored ones. |
| A dataset differed from itself in a second time coordinate or in its bounds. | Only a dimension's own coordinate was compared as times. |
| 72 hours became 88 steps, in a bulletin of stored cycles and in `"best"`. | Only an array's first write noted that its times had been float32, and an opened dataset hid the note. |
| 55 hours became 96 steps, if float64 days missed by 13 µs. | They were stored as seconds, which were allowed no drift. |
| **A drop by date freed the next hour**, and an append of numbers stored an hour twice. | C++ had a smaller rule of its own, and did not read the note. |

## The rule

`MeantTime` in `src/api/float_times.cpp` is the only copy. Appends, dates, upserts, imports and views call it, for times that floats count in days, hours or minutes, or once did.

- A time stands for the roundest of 60, 30, 10, 5 and 1 minutes that lies within half of its float's spacing.
- Otherwise it stands for the whole second that lies within one spacing, or within 0.4 ms. Any more would move times in whole milliseconds.
- Otherwise it stands for itself.

A time that has been converted has lost its spacing. So the note `rough` lists the origins and units of the float32 counts that an array has taken. Only a time that is
a binary fraction of such a unit, to 1.5 µs, gets that fraction as its spacing. Appends through xarray add to the note, and an opened variable carries it in its encoding.
Origins that give the same fractions share two entries, so a daily bulletin's note does not grow.

## What failed

- Estimating a float's spacing from its size caused two losses. Two neighbouring floats became one round time, and so did an exact 02:01:30 and 02:00:00.
- The patches for that guessed at the unit and the origin, exempted whole centiseconds, and undid all rounding if two times met. Noting the unit and origin replaced them all.
- Exempting whole milliseconds left a time unmatched in 4 of 600 random files with a step each second, since float32 days can miss a second by 13.0005 ms.
- Storing the round time would need no note, but a time must read back within 10 µs of what was written.
- Looking each bound up among the stored ones would not do, since one time is often two floats there, as the end of one step and the start of the next.

**Cost.** A view shows such a time as the round one. An append that changes the note reads the coordinate once more. It was not timed.

**Left.** A clock that has drifted further is still another time, and so is a round time that lies just halfway between two floats.
In an array that has taken float32 times, a stored exact time that equals the float32 of a round time cannot be told from it. An exported file has no note, nor has a dataset after `drop_encoding`.

**Tests.** `tests/python/datasets/test_equal_times.py`, whose last two are seeded property tests. Their origins lie whole steps before the first. With odd seconds, and then with odd minutes, one seed met the halfway case and failed.
