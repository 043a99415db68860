# A patch on a hung object stopped all writers

**Found** by a tester, which was a model, after [the fix of hung objects](hung-object-stops-the-archive.md). Its script was lost.

**How it showed.** One row of a chunk was written while the chunk's pack hung. No flush ended, and once the journals were full, writes to
another array failed after 30 s.

**Cause.** Write-back needs the rest of a chunk that is partly written. It passed a base that was lost, but waited for one that hung.

**Fix.** Once some object has hung for 10 s, write-back treats a hung base like a lost one. It archives a remnant with the new cells, and
the owner fills in the others when the object answers. Reads of that chunk fail with `Unavailable` meanwhile, never with `DataLoss`. The
mender still waits for a hung object, or `lost --accept` could give up a write that is only waiting for it. With real processes on an
S3 endpoint that held back every pack, the 60 writes that had failed now took 21 s.

**Cost.** Writers may wait about 15 s once, and some 4 s for each further object that is found to hang. Until the object answers, `upwell lost`
lists those chunks and `status` says DAMAGED. As for a lost base, the objects of that one root then stay until the shard is empty.
Write-back still waits if both copies of an index page hang and no disk has it.

**Test.** `HungPack.DoesNotStopTheWriteBackOfAPatchOnIt`.
