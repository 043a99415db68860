# Without leases, a crowd's first reads were sent twice

**Found by** the model that turned leases off, when it ran the scenarios with the new default.

**How it showed.** With 96 new clients on full links, the nodes sent up to 1.76 bytes for each that was read. In one run a healthy node was put in quarantine. No call failed.

**Cause.** A client that has had no answer yet took 25 ms of silence for a late node, and asked the other member too. Under a lease, cells begin to arrive at once. Without one,
the node is silent until its barrier has crossed the committer's full link, and so is the other member.

**Fix.** Such a client first probes the node, which needs no barrier, and asks another only if that brings nothing either. In 24 runs the nodes then sent at most 1.01 bytes for each, and
none was taken out.

**Cost.** A client's first read leaves a paused node 25 ms later. It does not leave one that answers probes and is only slow.

**Test.** `NoFault` in `tests/scenarios/no_fault_test.cpp`, which now runs with and without leases.
