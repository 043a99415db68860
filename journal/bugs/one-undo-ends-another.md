# Reverting one large delete ended the undo of another

**Found** by a tester, which was a model: `testers/step-fixes/undoing_one_delete_ends_the_undo_of_another.py`.

**How it showed.** Three large groups were deleted. Reverting the first ended the moment of the third, in the same commit.

**Cause.** History may take [the room by which the catalog has shrunk](second-large-delete-lost-its-undo.md). Reverted arrays took that room back like new ones, while their former entries stayed in history.

**Fix.** What the catalog grew by between a revert and the next moment does not count against that room, up to what the reverted name holds in history.
Nor do the entries that the revert itself leaves, which the first attempt overlooked. Both allowances end at a size that the catalog has had, so repeated deletes and reverts are bounded.

**Not taken.** Ending the reverted delete's moment first frees nothing until all earlier moments of that name have gone too. Someone who reverted to the wrong moment needs just those.

**Cost.** Reverted arrays may take their memory twice until their moments end, as renamed ones do.

**Tests.** `Moments.UndoingOneLargeDeleteKeepsTheOthers`. `Moments.RepeatedDeletesAndUndosTakeBoundedMemory` guards the bound.
