# Bug: a rank with no cells was taken for two processes

**Found** by the simulator, in one seed of 300. A collective write ended with "another process wrote as rank 1", just after what looked like its own commit.

**Cause.** We first feared that a write which had committed was reported as refused. It had not: the commit was the empty one that disputes a key. A meeting's parts are empty, and
the committer disputes any gathering in which one rank sends empty parts under two ids. A rank that has no cells in a real write also sends an empty part. This one lost its call, asked again,
heard that its part had expired, and took a new id, while the committer still had the lost call.

**Fix.** A part with no cells keeps one id for all attempts, as a meeting's does. To tell meetings apart by a field would have changed nothing for a committer of 0.4.0.

**Test.** `ARankWithNoCells.IsNotTakenForTwoIfItWaitsPastTheWriteWindow`.
