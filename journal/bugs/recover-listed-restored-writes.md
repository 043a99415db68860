# `recover --from` listed restored writes as lost

**Found** on 0.7.0 by a tester, which was a model (`recover_lists_restored_writes_as_lost`).

**How it showed.** On a cluster that had been recovered before, it listed every write in the journals that the first recovery had set aside.

**Cause.** A backup has no point of an earlier era, so that era's pieces were judged by an empty state.

**Fix.** They are left out. The recovery that ended their era has reported them.

**Test.** `RecoveryTest.OfABackupDoesNotListTheWritesOfAnEarlierEra`.
