# After `recover`, `repair` gave flushed cells as lost

**Found** by a tester, which was a model. 0.5.0 has it too.

**How it showed.** `recover` undid writes that had reached the archive. Both copies of an index page were lost later, and `repair` listed flushed chunks as lost, with no pack missing.

**Cause.** A hold keeps the packs of the undone writes. The rebuild took their images for the newest, so the census did not match.

**Fix.** A recovery notes in `Found.undone` the versions that it undid, and a rebuild passes over their images. No rule of the log reads that field, and older nodes carry it along.
A recovery by an earlier release left only its hold. There, the earlier versions that are newer than all outside the hold count as undone. The census still proves every row, so a wrong guess gives no wrong cell.

| Rejected | Why |
| --- | --- |
| Pass over the versions inside a hold | A hold starts at the root's record, so it misses the commits between the checkpoint and that record. Operators may also delete holds. |
| Pass over the packs under a hold | A full archive moves the point's own images into such packs. |

**Cost.** Some 20 bytes of state for each recovery.

**Tests.** `UndoneWrites.*`.
