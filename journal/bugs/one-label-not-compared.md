# An index of one label was not compared

A tester, which was a model, found it in the work on 0.4.0 (`integer_index_skips_label_check`). `sst[0] = value` stored
a value whose time index had one other hour, while `sst[0:1] = value` was refused.

**Cause.** Only dimensions that make an axis of the selection were compared, and only if the lengths were equal.

**Fix.** Dimensions picked by an integer are compared too, and so is one label that is broadcast over several places.

**Cost.** To spread one labelled step over others, give its `.values`. A scalar coordinate is no index, and is still not
compared.

**Test.** `test_an_index_of_one_label_is_compared` in `tests/python/datasets/test_label_forms.py`.
