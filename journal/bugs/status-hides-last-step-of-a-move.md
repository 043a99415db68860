# `status` said that no shard was moving in the middle of a move

**Found** by CI: `test_a_machine_is_divided_among_nodes_which_keep_their_number` counted 112 seats for 64 shards on one machine,
just after `status` had said that nothing moved.

**Cause.** A shard counted as moving while a member was joining or leaving. Between the end of the join and the committer's
word to leave, three members serve and none does either. So `status --wait` could pass too soon. 0.3.0 has the same gap.

**Fix.** A shard that more than two members serve is moving. The test that failed is unchanged.

**Test.** `Machines.StatusCountsAShardAsMovingUntilTwoNodesHoldIt`.
