# An earlier moment in cold storage failed every backup

**Found** by a tester, which was a model: `testers/recovery/cold_recovery_point_fails_later_backups.py`. 0.5.0 has it too.

**How it showed.** Once S3 had moved an earlier recovery point to a cold class, each backup added its moment and then exited with 1.

**Cause.** To free objects, a backup reads the point and the index of each kept moment. It passed over a damaged one, but not one that gave an I/O error. A cold index page did the same.

**Fix.** An I/O error in freeing no longer fails a backup whose moment is whole. The output says what could not be done.

**What stays.** Nothing is freed while a kept point cannot be read, since it may need any older object. A bucket whose rule always leaves a kept point cold therefore grows.

**Test.** `Backups.OneSucceedsThoughAnEarlierMomentCannotBeReadAndLeavesThatWhole`.
