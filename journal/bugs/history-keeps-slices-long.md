# With history, overwrites failed behind a slow archive

**Found** on 0.5.0 by a tester, which was a model (`room/history_makes_overwrites_fail_behind_a_slow_archive`).

**Cause.** A slice of write-back was sized by its chunks, but uploads one image of a chunk for each moment. One slice could thus be the whole backlog, and no room came free until it ended.

**Fix.** One function lists the images that the views need, both for sizing a slice and for uploading it. The tester proposed to join more moments. That would have cost history, and is not needed.

**Test.** `BulkLoadOfOneShard.ThatTakesAMomentForEachOverwriteSlowsWithoutStopping`.
