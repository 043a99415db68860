# A commit of given-up tickets never returned once a node had restarted

**Found** in the work on 0.4.0 by a tester, which was a model, under random load.

**How it showed.** Held parts gave way to another writer, and then a node restarted. With a `timeout` of 5 s, their commit was still running after minutes.

**Cause.** The new member was asked to copy the parts, and answered `TimedOut`. From staging, that code means that room keeps coming free, so the
client counted it as progress and asked again.

**Fix.** The member answers as it does for parts that have expired, and the client raises `TimedOut` for a stale ticket. It is fixed in the node, since clients
of 0.3.0 read both codes in the same way. It costs nothing.

**Test.** `test_a_commit_of_parts_that_gave_way_ends_although_a_node_has_restarted`.
