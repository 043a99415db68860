# A lost write that only history held failed every flush

**Found** in the manual of 0.5.0, by a tester, which was a model.

**How it showed.** All copies of a write were lost, and its cells were written again or deleted. `flush`, `drain` and `backup` went on failing, and `status` said DAMAGED, until a `purge` ended the name's whole history.

**Cause.** The overwrite takes a moment, whose image has the hole. So the piece stayed in the log's list, and everybody took each entry there for a loss.

**Fix.** The shard's owner logs from which version on later writes cover the piece, from level 6 on. `MissedPieces` then says whether the present or a user's snapshot lacks it, and all of those ask that.
The entry stays, so a disk that returns still mends the moment. Until then a read of those cells at that moment fails, as does a revert to it. A revert of a delete makes the piece count again.

| Option | Why not |
| --- | --- |
| Give the piece up | Only an operator may, and its disk may be back in a minute. |
| End the moments that lack it | They can still undo everything else. |

**Cost.** `upwell lost` did not list such a hole in history, [until 0.8.0](lost-omitted-a-hole-in-history.md).

**Tests.** `test_lost_cells_that_were_written_again_hold_up_no_flush` and `LostCells.ALostPieceThatWasWrittenOver*`. Two more of `LostCells` no longer purge.
