# A commit waited out its timeout behind one dead connection

**Found** by `OneChunk.AnOwnerDoesNotVouchWhileAWriteMayHaveCommitted`, which failed for 21 of 40 seeds. The first guess, that the commit waited for a second bookmark, was wrong.

**How it showed.** A write failed after 30 s, although its nodes and the committer all answered.

**Cause.** A writer sends its commit through one of its nodes, and waits while that node answers probes. The node passed it on with no deadline. If
that one connection had died silently, nothing ended the wait.

**Fix.** The node gives up after 12.5 s, which is longer than the committer holds any commit while etcd works. The writer then asks the committer itself, under the same id. It costs nothing.

**Test.** `Forwarding.ACommitGoesDirectIfItsForwardersConnectionHasDied`.
