# A cycle finished before its finer nest, and freed the cycle before it

**Found** by a tester, which was a model.

**How it showed.** With `set_cycles(steps=3)`, a run had published hours 0, 6 and 12, and its nest hours 0, 2 and 4. The cycle counted as finished, and `retain_cycles` deleted the only whole forecast.
`wait(2)` returned at the same moment, and a window freed steps of the run that the nest had yet to reach.

**Cause.** The log knew no times, so it counted each member's indices.

**Fix.** From level 8 on, [writers tell the log their times](../times-in-the-log.md), and a run's step counts only once each finer nest has reached it.

**Cost.** A finer nest that is meant to end before its run holds up the later steps until `finish()`.

**Tests.** `tests/python/test_trailing_nests.py`, and `StepTimes` and `ToldTimes` in `log_test`.
