# An append raised `OSError` for the cluster's errors

A model found it in the history of 0.3.0's tests (`admitted/attach_append_raises_plain_oserror`). Lost stored times
gave no `upwell.Error`.

**Cause.** Every failure to read a part, except `Unavailable`, was wrapped as a file's.

**Fix.** The cluster's errors keep their class.

**Cost.** None.

**Test.** `test_an_append_that_cannot_read_the_dataset_says_why` in `tests/python/files/test_file_meanings.py`. The fault
tests no longer accept or unwrap `OSError` there.
