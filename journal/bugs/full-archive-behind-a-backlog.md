# Open: a full archive is not freed while many writes wait for it

**Found** while checking [the fix of a full archive](full-archive.md).

**How it shows, and why.** Deleting an array frees nothing while more writes wait than the reserve holds. Its objects go only after a
newer recovery point, and that point must have every earlier write. Deleting those writes too, or adding room for them, ends it.

The reserve also needs a file system that tells its free room, and that others leave it. So it does not help at a bucket's or a user's quota.

**What was considered.** The owners could delete at once the packs that hold only deleted cells. But the last recovery point names them, so
a loss of etcd before the next one would leave no whole moment to recover. That would trade a wait for a loss, and was not built. For quotas,
an object that is deleted when the archive is full could stand in for the reserve. That has not been tried.

**Why no order of steps helps.** The archive must always hold one whole moment, no earlier than the last flush. Every moment before the delete has the
deleted array, and every later one has all the writes that wait. To pass from one to the other, it must hold both for an instant. In the test that is
8 + 48 + 40 MiB and their parity, on a file system with some 95 MiB for files. Refusing writes for which the archive has no room would prevent the state, but writes must collect on the
disks while the archive is full. What remains is to keep the log's records in the archive and teach `recover` to replay them from the journals. That has not been tried.

**In 0.6.0,** [history, and all that was written and deleted since the recovery point, is freed](../freeing-a-full-archive.md) however much waits, also under a quota. What stays open is an array that the point itself has.
A flush then fails, and names the ways on.

**Test.** `tests/known_bugs/disks/full_archive_is_not_freed_behind_a_backlog.py`, expected to fail.

**Looked at again, and not built:** to take out of the point only those arrays that were deleted and purged, and whose name stays free. The writes that wait may be that array's copy under another name,
so the loss of etcd would again leave neither version.
