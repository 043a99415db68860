# `upwell lost` and `backup` were silent about a write that only history lacked

**Found** as a stated cost of [an earlier fix](history-holds-a-lost-write.md), and for backups by a tester, which was a model (`backup_is_silent_about_a_write_that_history_lacks`).

**How it showed.** A read at an earlier moment failed and pointed to `upwell lost`, which said that nothing was lost. A backup that could not undo a delete said nothing either.

**Cause.** One test decided both what holds up a flush and what is reported.

**Fix.** `lost` lists such chunks with the cause `in_history`, and a backup names their arrays. They still fail nothing, and `status` still says safe. Older clients do not get the new cause.

**Tests.** `LostCells.ALostPieceThatWasWrittenOverIsMissedOnlyWhileASnapshotLacksIt` and `test_losses_in_history.py`. Four checks that the list is empty now require just this entry.
