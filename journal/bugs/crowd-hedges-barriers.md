# Without leases, a crowd's first reads were sent twice

**Found by** the model that turned leases off, when it ran the scenarios with the new default.

**How it showed.** With 96 new clients on full links, the nodes sent up to 1.76 bytes for each that was read. In one run a healthy node was put in quarantine. No call failed.

**Cause.** A client that has had no answer yet took 25 ms of silence for a late node, and asked the other member too. Under a lease, cells begin to arrive at once. Without one,
the node is silent until its barrier has crossed the committer's full link, and so is the other member.

**Fix.** Such a client first asks the node for its map, which needs no barrier. The answer says how long the node's barriers take, and the client waits if that explains the silence.

**A fix that failed.** I first had it wait for any node that answered. Then a first read no longer left a node that was only slow, which `ASlowOwnerIsOvertakenAndThenPassedOver` demands.

**Cost.** A client's first read leaves a paused node 25 ms later.

**Test.** `NoFault` in `tests/scenarios/no_fault_test.cpp`, which now runs with and without leases.
