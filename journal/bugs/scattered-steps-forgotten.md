# The log forgot which steps were written, past 16 runs

**Found** in the unreleased 0.4.0 by a model that read the code, and reproduced by the tests.

**How it showed.** After `unpublish`, every other step of a late variable was written again. The model's appends then blanked all but 16 of
those steps. In the same way, publishing a group's steps published a late variable's unwritten ones, and a drop could take the unwritten
steps at an array's end.

**Cause.** To bound the catalog, the log kept only the 16 longest runs of unwritten and of rewritten steps, and looked only at the last 64 steps
of a strided write. Forgetting is not safe for either set.

**Fix.** Rewritten steps, and a late variable's unwritten ones, are kept exactly. A write that would split them into more than 65,536 runs is
refused, and changes nothing. Other arrays still forget short runs of unwritten steps, but never the last. A commit now copies each array's
entry once, and not once for each box.

**Cost.** The marks count against the catalog's size. A write that changes them takes time in proportion to their runs.

**Test.** `tests/python/steps/test_scattered_steps.py`.
