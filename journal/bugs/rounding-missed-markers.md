# Rounding missed some forms of markers and limits

**Found** in 0.5.0 by a tester, which was a model (`core-record/rounding_changes_what_is_missing`).

**How it showed.** With `valid_range=[np.float32(1), np.inf]`, the invalid 0.999 became the valid 1. With `missing_value=0`, a tiny negative value became -0.0, which readers take for the marker.

**Cause.** `NumbersOf` split text with Python's `Infinity` at its commas, and knew no big-endian bytes. Markers were compared as bits.

**Fix.** Such text is made strict JSON first, both byte orders are read, and markers are compared as numbers. The log judges by these numbers, so below level 6 it reads them in the old way. A writer spares both sets.

**Test.** `test_rounding_spares_markers_and_limits_of_any_form` in `tests/python/datasets/test_stored_meanings.py`.
