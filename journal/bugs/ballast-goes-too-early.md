# The ballast went before anything was deleted

**Found** by a tester, which was a model: `testers/step-fixes/ballast_goes_before_anything_is_deleted.py`.

**How it showed.** Some packs had dead cells, and another program filled the volume and kept taking what came free. A later delete and purge freed nothing.

**Cause.** [An earlier fix](full-archive-stays-jammed.md) gave the ballast up for any pack that was worth moving.

**Fix.** That rule is undone. So its bug is open again: dead cells from before the last recovery point stay in a full archive. That jam is the milder one, since the ballast is still there to end it.

**Not built.** A second ballast that goes for moves alone might fix both. It would take as much room again, and the rule that drops a ballast beside a free reserve would have to tell the two apart.

**Tests.** `SharedPacks.LeaveTheBallastForALaterDelete`. `SharedPacks.AreFreedThoughHistoryEndedBeforeTheRecoveryPoint` has the expected failure.
