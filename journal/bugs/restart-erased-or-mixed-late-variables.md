# Restarts erased late variables, or showed their old cells

**Found** by testers, which were models.

**How it showed.** An append erased late forcing that had been kept. An undone `unpublish` left late variables blank, and a correction then emptied them. Old cells showed beside the rerun's after a `resize`, in a variable that was made
or restored amid the restart, in a run with only late variables, and in a dataset that was open. One member's rerun hid another's new cells. An analyst's work failed the model's collective write.
A user's write emptied an array that the user could not write.

**Cause.** The log, the append and the readers each worked out from five marks whether a late cell shows, and none of those said whether a rerun had begun. A part carried edits and conditions for each late array.

**Fix.** [The rule of attempts](../attempts.md). The log alone tends late variables, and empties only what the author may write. An array that joins a run joins its restart.

**Cost.** Cells that were written before the model's write stay hidden until all of that step is written again, or published.

**Tests.** `tests/python/test_attempts.py` and `test_random_reruns.py`.
