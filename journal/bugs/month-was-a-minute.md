# `keep-history 1M` kept a minute

**Found** by a tester, which was a model. It was meant as a month, and ended all older history in silence.

**Cause.** `ParseDuration` ignored the case of units.

**Fix.** `M` is refused as ambiguous, in every duration. `test_a_group_keeps_none_or_for_as_long_as_it_says` tries it.
