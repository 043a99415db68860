# One node without the archive stopped all writers

**Found** on 0.3.0 by a tester, which was a model (`disks/one_node_without_archive_stops_all_writers` and
`disks/one_node_with_hung_archive_fails_cold_reads`).

**How it showed.** One machine of four lost its mount, and once the journals were full no write of a step succeeded. If its link
hung instead, every cold read of its shards failed. Killing the node cured both.

**Cause.** The node answered its peers, so it kept its shards, and the committer's role if it had that. Nothing that chose nodes
looked at the archive.

**Fix.** A node with trouble makes a trial each second: it looks at the archive, and stores and removes a probe (`ReachCheck`). The
committer has three others make the same trial. A node whose trials fail while another's pass, for four timeouts and for four times
as long as the other's take, gets no shards. It hands the committer's role on, and fails its late reads so that clients turn to the
second node. If writes need its machine, it keeps its seats, and the homes are turned so that it owns nothing.

An earlier attempt broke an archive that was merely slow for all. So no node is judged by a fixed time, and nothing but the trials is
cut short. An archive that is slow, hung or away for all has no witness, and nothing moves.

**Cost.** Three requests a second from each of those nodes while the fault lasts. If the committer changes while homes are turned,
they stay so until `upwell rebalance`. Nodes of 0.3.0 make no trials, so they are neither judged nor witnesses.

**Tests.** `NodeWithoutArchive.*` and `ArchiveOfAllNodes.*` in `tests/scenarios/archive_hangs_test.cpp`.
