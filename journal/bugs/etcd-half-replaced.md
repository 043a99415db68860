# A second failure amid the replacement of a member of etcd

**Found** among the README's known issues. No write is lost in any of these cases.

## Nodes did not hear a former member

**How it showed.** Member 3 died, and its successor died before it had joined. Member 3 came back and stood in, and then member 2 failed. etcd went on with 1 and 3, but no node could start.

**Cause.** Nodes read the log from a majority of the roster, which named the successor. The member that stood in listened where no node could reach it.

**Fix.** It listens at its old address. Like a member in a cold start, which is not hidden either, it runs on its original data, and answers for the log only through Raft.
While a successor has not reported and does not answer, nodes use the member that last reported from that place, if it answers as one of the same etcd. `status` still goes by the roster, and so names the successor as missing.
To let one member's word do would have ended the vote against damaged data.

**Cost.** During a replacement, each node's look for the roster asks at every address that it knows.

**Test.** `test_nodes_start_while_a_former_member_makes_up_the_majority`, which failed before the fix. As an expected failure it had been too easy to satisfy, since `connect` gives up on a port that is still closed.

## Open: the former member returns last

If the successor and another member are both down before the former member stands in, it does not start. It and the one that runs would be a majority, but its disk may be old and the other may lag.
Only a member that waits under the roster gathers the nodes' proof, and there is none. To start without proof [lost writes](one-old-disk-loses-a-write.md).
The former member would have to gather it on its own port, and the others would have to know of it without a leader. That is not built.

**Test.** `test_a_former_member_stands_in_although_its_successor_and_another_are_down`, an expected failure.

## Open: the successor dies while etcd has four voters

etcd changes one voter at a time. So the way from members 1, 2 and 3 to 1, 2 and 4 leads through two voters or through four. We tried the other order, by removing member 3 with `etcdctl` while its successor was held as a learner, and then cut the power.

| Whose member stays away | Promote first, as now | Remove first |
| --- | --- | --- |
| 3 and 4 | Stops | Goes on |
| Only 1 | Goes on | Stops |

The present order takes two absent machines to stop, and the other only one, so it stays. Two more ways were ruled out by reasoning.

- `member update` gives the successor the dead member's identity in one step. But it would vote without that member's log, and the two could both vote if the old one returned.
- Members 1 and 2 hold every commit of four voters, so the longer log could found a new etcd. But if 3 and 4 return before the other has given up its data, those three are a majority of the old one.

**Test.** `test_etcd_goes_on_if_a_successor_dies_before_it_has_removed_the_dead_member`, an expected failure.
