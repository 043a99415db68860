# Open: one node without archive

**Found** on 0.3.0 by a tester, which was a model.

**How it shows, and why.** One machine of four loses its mount of the archive, and soon no write of a step succeeds
anywhere.

The node keeps its shards, and the role of committer if it has it, although their second nodes
and every other node reach the archive. Its shards are never written back (nobody's are, if it
is the committer), so the journals fill, and writers fail for as long as the node lives. Killing
it cures the cluster within seconds, so this fault is worse than its crash. The victim is an
ordinary node, or with the argument `committer` the committer.

Only one node's link to the archive hangs, and every cold read that touches its shards fails,
for as long as that lasts.

The second node of each shard reaches the archive, and serves the read at once if the node has
crashed, or if its requests fail instead of hanging. But the node answers its probes, so it
keeps its shards and clients keep asking it, although it reports that the archive hangs. In the
control that node's requests are refused.

**Fix.** None has been tried yet.

**Test.** `tests/known_bugs/disks/one_node_without_archive_stops_all_writers.py` and `tests/known_bugs/disks/one_node_with_hung_archive_fails_cold_reads.py`, expected to fail.
