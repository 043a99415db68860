# Attached cells outlasted an eviction on a slow disk

**Found by** `test_a_large_source_gets_checksums_that_last`, which failed once under load. After `evict`, it got the old, right cells of a changed file in place of an error.

**Cause.** A read copies an attached chunk to the disk in the background. An eviction waited one second for such copies, and a slower one then landed behind it.

**Fix.** A copy that began before an eviction is dropped when it lands, and serves no read meanwhile.

**Test.** The scenario `Attached.EvictionCoversCopiesThatASlowDiskIsStillWriting`. The failure under load was not seen again, so that this was its cause rests on reading.
