# The checks of names and labels refused right values

A tester, which was a model, found it in the work on 0.4.0 (`right_values_are_refused`). 0.3.0 stored these values.
With no dimension named anywhere, `stack[0] = handle` was refused. So was a value with the very labels that had been
stored, if storing had rounded them, as float32 days and packed coordinates do.

**Cause.** The default names `dim_0`, `dim_1` were taken for real ones. Labels were compared only after decoding.

**Fix.** A value without indexes goes by position if it and the array both have only default names, in order. A label
that differs is encoded as a float or packed coordinate stores it, and passes if that gives the stored cell.

**Cost.** Labels that such a coordinate cannot tell apart count as equal.

**Tests.** The first two in `tests/python/datasets/test_label_forms.py`.
