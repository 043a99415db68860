# Three mismatches with etcd and UDP, and a hasty new committer

**Found** by a model's review of 0.5.0, by reading. The last row is a guess at a bug of [the lost branch](../lost-branch.md), whose cluster of 256 was not run again.

| What could happen | Cause | Fix | Test |
| --- | --- | --- | --- |
| etcd 3.6 does not start on data of an early 3.5, or revives members that were removed. | etcd's own blog says that 3.5 keeps two lists of members, which agree only from 3.5.26 on. Succession changes the members unasked. | Each member notes which etcd has run on its data. `upwell etcd` refuses to go from an earlier one to 3.6, and names the step between. Data with no note passes. No real 3.6 was run. | `test_etcd_3_6_does_not_start_…` |
| A member on an old disk seemed to have one batch more than it had. | Its write-ahead log also holds the appends that a full etcd refused. | Those after an alarm do not count. | `EtcdLog.DoesNotReachABatchThatAFullEtcdRefused` |
| A firewall dropped a notary's answers, so reads took barriers. | A wildcard socket answered from the address of the route. | It answers from the one that was asked. | `UdpResponder.*` |
| A new committer expelled a busy node after one timeout. | It ignored a relay's word for a node whose first heartbeat had yet to come. | That word counts for three timeouts, as for any node. | `DetectorTest.TakesARelaysWord…` |

## Still open

Each has a test that is expected to fail.

- **A stand-in is one of only two members that run.** Nodes need two members to agree after a failed call or a start, and cannot reach the stand-in. One member's word would let a damaged database through.
  Asking the former address would give a vote to members that etcd has removed. It takes two machines down at once, so we chose the wait.
- **A successor dies between its vote and the removal of the dead member.** etcd cannot swap two members in one step. In the other order, the same moment has two voters, and the loss of either stops etcd even if the old member returns.
- **Only clients fail to reach a notary.** Their reads are right, but ask the nodes. Believing them would let any reader have the panel replaced, which costs all others the cells that they hold.
