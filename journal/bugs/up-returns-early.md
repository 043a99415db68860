# `upwell up` returned before a node had its shards

**Found** by `test_an_added_node_gets_shards_and_a_drained_one_stays_away`, once, on a loaded machine.

**How it showed.** After `down` and `up`, a node was still joining. No data was at risk, as each shard had two copies.

**Cause**, from reading. A node that has registered gets shards only after its first heartbeat. Until then it is up, and no shard is moving.

**Fix.** `up` also waits for a node that holds no shard, unless there are fewer shards than nodes.

**Test.** That one. It did not fail again in 12 runs before the fix, so the fix has no test that surely fails without it.
