# One nearly full disk failed every large commit of parts

**Found** in the unreleased 0.4.0 by a tester, which was a model (`nearly-full-disk-stops-commits-of-parts`).

**How it showed.** Another program filled one node's file system. A job that prepared 256 parts then failed with "full of writes that have yet to
commit", every time. The node kept its shards, although the other two had room.

**Cause.** A node shrinks its journal to the free room, so it no longer met the disk's end and was never replaced. One large write was let in all
the same, but many small parts that wait for one commit were not, and write-back cannot free them.

**Fix.** If writers wait on such a node, and uncommitted pieces have held a quarter of its journal for two seconds, it doubles the journal as it
would for a large write. Either the parts fit, or the disk fails and other nodes stand in.

**A gap in the fix.** The same tester found that one tiny part stopped all writers, if it kept a segment from before the disk filled
(`filling-disk-and-one-open-part-stop-all-writers`). The unused room in segments now counts too.
`BulkLoad.GoesOnWithoutANodeWhoseDiskFillsBehindOneSmallPart` shows it.

**Left.** While the archive is away, a node with little room still stops all writers sooner than the others would.

**Test.** `BulkLoad.OfPartsForOneCommitGoesOnWithoutANodeWhoseFileSystemIsTooSmall`. The script passed with 20 and with 120 MiB left.
