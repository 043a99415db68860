# After a power cut, a write that should have gone on ended with `OutcomeUnknown`

**Found** by `TornWrite.IsSeenWholeOrNotAtAll`, when a change gave it other dice. It failed for 4 of 30 seeds.

**How it showed.** All nodes lost power amid a write. Within a second of their return it failed, with "delayed past the write window".

**Cause.** The write staged on new members and was told to stage again. A node then reported the piece that it had had before the cut. A request dates from its oldest
piece, so the new committer turned the next one away as too old. The earlier request was younger and might still commit, so the writer could not start afresh either.

**Fix.** While a request is in doubt, later ones say that they were asked no earlier than it was. That gives the write no more time than it had, and costs nothing.

**Test.** `APieceFromBeforeAPowerCut.DoesNotMakeItsWriteTooOld`.
