# A restore forgot which steps had been written

**Found** in the unreleased 0.4.0 by a tester, which was a model (`restore_forgets_rewritten_steps`).

**How it showed.** A late variable had written a withdrawn step again. In the restored copy, the model's append of that step wiped those cells.
A step that had been written with nothing but fill came back as unwritten.

**Cause.** The copy's marks came from the restore's own writes. Those came before its `Unpublish`, and skipped chunks that have no image.

**Fix.** The restore first has all steps count as written, and then marks those that were not. Last, it writes one cell of each rewritten
step back, so the log needs no new edit.

**Cost.** A read and a small commit for each run of rewritten steps.

**Test.** `test_steps_that_were_written_again_or_with_fill_come_back_so` in `tests/python/undoing/test_restoring.py`.
