# A few cells made a revert too large

**Found** by a tester, which was a model. The revert of one strided write of eight cells staged the whole array, and failed. A new series at one point had a revert refused for over 1,000,000 chunks.

**Cause.** The regions of an array forgot strides, and a first write was noted as whole steps, so that the other ranks' writes need no note.

**Fix.** From level 6 on, regions keep their strides. Steps are noted box by box until a 64th of their cells is written. An array has up to 256 changed and 128 added regions, and the oldest joins its nearest.
Nodes cut strided boxes for the client, since one of 0.5.0 would cut them out of step.

**Tests.** `tests/python/undoing/test_history_regions.py`.

**Cost**, together with that of joining the boxes of partly written steps. These are seconds through Python, in turn, on a machine so busy that it would hide a small difference.

| | 0.5.0 | With the fixes |
| --- | --- | --- |
| 3,000 tiles in random order, one commit each | 3.12, 2.71, 3.30 | 3.17, 3.34, 3.33 |
| Three commits of 3,000 such tiles | 1.06, 1.23, 0.73 | 1.09, 1.14, 1.04 |
| 3,000 overwrites of scattered cells | 3.23, 3.56, 3.36 | 2.89, 3.42, 3.11 |

The tiles took no moment.

## Hundreds of scattered writes

Past those numbers, writes are still joined into hulls, and the revert of 1,000 single cells was refused. Exact lists would have no bound in the log's state, and comparing cells would read the whole hull.

But the shards' owners know which chunks are newer than the moment, as they tell a mirror. So for an array with many regions and a large plan, the client asks them, and its edit carries up to 16,384 boxes if that saves three quarters.
The log cuts its plan down to those. It notes each such array's last write, and refuses a list that is older. Steps that are dropped are not cut down, since the owners may have forgotten a write there that a cache still has.
The same holds for a deleted array, so undo the delete first.

**Cost.** Such a revert asks every shard, and any write to the array makes it start again. A tester found that it so never ended beside a steady writer. The second try therefore takes the wider plan, if that is not too large.

**Tests.** `test_hundreds_of_scattered_writes_are_undone` and `Moments.ANarrowedRevert…`.
