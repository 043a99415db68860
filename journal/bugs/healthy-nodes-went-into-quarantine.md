# Healthy nodes went into quarantine

**Found by** runs on 64 virtual machines whose hosts stole 12% of the median machine, and up to 65% of a few. The runs do not show who complained, so the causes are those that simulations of such machines reproduce.

| How it showed | Cause | Fix |
| --- | --- | --- |
| "Clients cannot reach it", of idle nodes in a large step | The 190 processes of one starved machine counted as 190 witnesses. | A quarter of the clients' machines must agree. One that has lately blamed more than four others has no say. |
| "It answers far more slowly" | An observer that stalled between two answers blamed the second node. | It subtracts its own stalls. |
| The same, on equally noisy hosts | Among many nodes, one always has a bad second. | A spell must last four times as long as the median node's worst recent one, and at most four times as long as on quiet hosts. |
| "Its disk lags by 2033 ms", with the disk 15% busy | The journal's writes also wait for cores. | A loaded node whose disk finishes other syncs gets ten timeouts, not two. This was tested only with made-up heartbeats. |

The first guess was that sick observers explain the verdicts for slowness. With 24 nodes that all stalled a quarter of the time, for up to 300 ms at once, two minutes gave five quarantines both with and without that fix. Chance alone convicts. The comparison with other nodes cut such verdicts from 91 to 6 in 40 simulated minutes, and a node with a long link was then mostly out after 2.5 s instead of 1.9.

**Cost.** If fewer than a quarter of the clients' machines are really cut off from a node, it is taken out after about ten timeouts, not two. On noisy hosts a slow node stays up to four times as long. Neither changes on a quiet cluster whose clients agree.

**What is left.** Chance verdicts are rare, not impossible. A new committer needs some seconds to learn what is usual. A node whose host takes far more from it than from the others is slow, and is still taken out.

**Tests.** `StarvedMachine`, `StalledObservers` and `NoisyHosts` in `tests/scenarios/sick_nodes_test.cpp`, and `DetectorTest` in `tests/unit/placement`.
