# A second large delete lost its undo in its own commit

**Found** as a lead by a tester, which was a model.

**How it showed.** Groups of 1,000, 400 and 500 arrays were deleted in turn, on nodes whose history had room for about 140. Only the first could be undone.

**Cause.** Only the largest change was excused from the bound on memory. But the reason for that excuse holds for every delete: it moves entries from the present into history, and takes no more memory than before.

**Fix.** A moment notes the size of the catalog that it met. History may also take the room by which the catalog has shrunk since any moment. If room is short all the same, because arrays were created meanwhile,
the newest change's deletes do not count against their name, so older ones give way first.

**Not taken.** Excusing the two largest moves the bug to the third. Excusing the newest loses it with the next small change.

**Tests.** `Moments.SuccessiveLargeDeletesAreAllKept` and `Moments.AnEarlierDeleteGivesWayToThatOfWhatWasCreatedSince`.

**Cost.** About eight bytes in each moment. Deleting arrays frees their memory only once their moments end, or after a `purge`.
