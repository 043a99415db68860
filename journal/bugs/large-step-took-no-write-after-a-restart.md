# A step of over a million chunks took no write after a restart

**Found** by a tester, which was a model.

**How it showed.** After `unpublish`, a write of one chunk was told to split itself.

**Cause.** The first write empties its step chunk by chunk, and a commit may touch a million.

**Fix.** Such a step is outdated and not emptied. It takes writes, and can be published once they have covered it.

**Open.** Its old cells stay until then, so a model that skips the land must write that too, or keep the cells. [The design](../attempts.md#what-stays-open) says what emptying would take.

**Test.** `test_a_step_that_is_too_large_to_empty_is_written_and_not_published_in_part`.
