# A run's index meant the wrong period in its nest

**Found** by a tester, which was a model, in [the rule for nests](restart-withdrew-a-nest-by-index.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| A ten-minute run's `drop` freed its daily member's next midnight. | Times counted as one within a hundredth of the member's step. | It is a hundredth of the shorter step. |
| `drop` freed a nest's later day if dates were spelled as ARM, WRF or Ferret do. | Units that could not be read fell back to the index. | The first two and slashes are read. Dates that cannot be compared are refused. |
| With ROMS's states and means, `publish` showed tomorrow's unwritten mean. | For a publish, any times between the run's passed for one mean for each step. | All three calls ask for equal lengths, or equal progress and not just one step fewer. |
| `publish(0)` showed one of six hourly means. | Beside a run with one time, every member lay between its times. | Not if two of its times come before that one. |
| After a restart, `publish` brought back a nest's old hours, out of order. | It took every index up to the first later time. | It leaves out the withdrawn steps that the nest has left behind. |
| `publish` raised `OutOfRange` before a later or coarser nest had its step. | A member with under two times went by index. | None: passing over it [hid the steps of slow members](publish-skipped-a-members-step.md). |

**Not taken.** Going by time for every member is the one rule without a guess. But a mean at noon beside a state at midnight would then be published a step late, and the last one never. Such programs work in 0.5.0.

**Left.** Times alone cannot tell a mean that follows its state from one that precedes the next. If only the means have their times stored ahead, they are taken to follow. Stamp each with the end of its period to avoid that.

**Tests.** `tests/python/steps/test_random_nests.py` compares seven kinds of nest with the rule by time. `test_nests.py` has the rest.
