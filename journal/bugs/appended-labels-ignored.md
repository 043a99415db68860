# Appended xarray values went under other labels

A tester, which was a model, found it in the work on 0.4.0 (`appended_labels_are_not_compared`). Steps for the hours 18
and 12 were stored under 12 and 18 by `Group.append`, and by a `resize` and a `write` in one transaction. `Array.append`
and `Group.resize` compared no labels. The same tester suspected that float labels were compared as float32, and they
were.

**Cause.** Each caller compared for itself, before its commit was built, and so with the labels that were stored by
then.

**Fix.** A draft notes its values' indexes and its writes to coordinates. `LabelChecks` compares them when the draft is
whole. Floats are compared in the narrower of their two types. The commit is bound to the labels that it compared and
does not itself write.

**Limits.** Prepared parts, a commit with tickets and a rank's part are compared, but not bound, since the other parts
may change the labels. They do not see the labels that those write. New labels that are plain numbers are not compared
with dates.

**Tests.** `test_new_steps_must_have_the_labels_of_their_commit` and the four after it in `tests/python/datasets/test_values.py`.

Tickets and ranks were later [bound to their labels](part-outlives-its-labels.md), and [compared with each other](part-relabels-anothers-values.md).
