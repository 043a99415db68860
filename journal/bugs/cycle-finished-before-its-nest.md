# A cycle finished before its finer nest, and freed the cycle before it

**Found** by a tester, which was a model.

**How it showed.** With `set_cycles(steps=3)`, a run had published hours 0, 6 and 12, and its nest hours 0, 2 and 4. The cycle counted as finished, and `retain_cycles` deleted the only whole forecast.

**Cause.** The log knows no times, so it counted each member's indices.

**Fix.** From level 8 on, a finer nest must also have [as many steps as in the cycles before](../finer-nests-in-cycles.md). That page has the cost, and what is left.

**Tests.** `tests/python/test_trailing_nests.py`.
