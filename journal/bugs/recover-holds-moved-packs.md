# `recover` held moved packs for good

**Found** by a tester, which was a model.

**How it showed.** A full archive had [moved packs](history-in-shared-packs.md) before etcd was lost. Deleting and purging their array after `recover` did not free them.

**Cause.** A recovery held all that is newer than the point's root, as the last trace of the undone writes.

**Fix.** The holds leave out each revision whose packs the point names, unless one of its packs has an undone image. If the point's index is lost, all is still held, until the operator deletes the hold.

**Test.** `SharedPacks.AreNotHeldByARecoveryOnceMoved`.
