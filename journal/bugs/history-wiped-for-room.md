# History was wiped with room to spare, or filled the archive for good

**Found** on 0.5.0 by testers, which were models. [The design's entry](../room-on-proof.md) names their five scripts.

**How it showed.** An unmount of 6 s, one revert of a sparse array, or one large `a[:] = 0` erased every user's history in an empty archive. And with default settings, history could
stop write-back for good where the live data fitted, and `purge` did not help.

**Cause.** Moments went on a forecast of the room, which was wrong in both directions. Once the archive was full, their end freed nothing.

**Fix.** [They go on proof](../room-on-proof.md), and [their room comes free without a newer recovery point](../freeing-a-full-archive.md).

**Tests.** `Room.OfABareMountPointCostsNoHistory`, `Room.CellsThatTakeNoRoomCostNoHistory`, `Room.HistoryInTheRecoveryPointGivesWayToALargeWrite`,
`Room.HistoryThatWasNeverArchivedGivesWayInAClosedCluster` and `Room.OverwritesNeverJamItHoweverOftenNodesRestart`.
