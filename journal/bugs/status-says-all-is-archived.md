# `status` said that the archive had every write before it did

**Found** by a tester, which was a model.

**How it showed.** After that sentence, `down` and `recover` lost a rename, or a write whose recovery point was not yet stored.

**Cause.** It went by the bytes that wait for write-back alone.

**Fix.** The committer also reports whether a flush would have anything to do, as `unflushed_now`. It costs nothing.

**Test.** `test_status_says_that_the_archive_has_every_write_only_after_a_flush`.
