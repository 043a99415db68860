# Checks before eviction held up write-back and handoffs

**Found** by a tester, which was a model, in [the fix that added the checks](last-copy-evicted.md). No release had it.

**How it showed.** Both cases need full disk caches. Behind an archive of 500 KB/s, a bulk load failed at the first write that had to wait. And with a
latency of 250 ms, a node that got SIGTERM took 120 s to stop, after which its whole hot set came from the archive.

**Cause.** Write-back leaves each block in the cache, and its slice waited for that. Up to 16 MiB of checks then took the archive's rate from the uploads.
An heir copies one block after another, and each waited for its own check.

**Fix.** Write-back only offers its blocks. An offer waits 2 s at most, and offers begin with few checks at once. After a check that took longer than that, they start
none for eight times as long. The tester's load passed in two runs of two, with a longest write of 23 s. Before the checks were added, the tester measured 20 s.

A cache that must make room now checks 1/128 of its size beyond the need. In two runs the node stopped in 20 and 26 s, and the next pass read 32 KiB and 1.6 MiB of 10 MiB from the archive.
Without latency, nine runs on a busy machine read from 32 KiB to 2.4 MiB. In a tenth the heirs copied only half, and the pass read 8 MiB. The cause of that is not known.

Leaving these puts unchecked, as the tester proposed, would have brought back the loss.

**Cost.** Behind a slow archive, a full cache may lack the chunks that were written last.

**Left in 0.4.0.** While the archive was away, a full cache took nothing from a node that stopped. Reads of those chunks failed until that node or the archive was back.

**The end.** [Parity](../parity.md) replaced the checks. We expected that to cure this too, and its script still failed. The heirs now took all 50 MiB of the stopping
node's disk, but some of the hottest chunks were only in its memory. A stopping node now also hands over the archived images that its disk lacks.

**Test.** `test_full_caches_take_over_from_a_node_that_stops_while_the_archive_is_away` in `tests/cluster/test_parity.py`.
