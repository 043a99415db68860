# `recover` refused an archive that had just been repaired

**Found** by a tester, which was a model.

**How it showed.** `repair` said that the index was sound. etcd was then lost, and `recover` said that the archive was not whole.

**Cause.** Only the log named the new index. The recovery point kept the lost one until the next checkpoint.

**Fix.** `upwell repair` flushes. If it cannot, it says so and still succeeds, since the next remedy may be `lost --accept`.

**Test.** `test_repair_rebuilds_an_index_from_the_packs`.
