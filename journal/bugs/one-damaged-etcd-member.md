# One flipped bit in one member of etcd stopped the cluster

**Found** on 0.4.0 by a tester, which was a model.

**How it showed.** With a flip in the log's snapshot, no node started, and each advised a recovery that lost acknowledged writes. A flip in
a batch stopped them too, or made them say that the log had gone backwards. And a sound member that restarted beside the damaged one was blamed,
and had its data set aside.

**Cause.** etcd checks its Raft log, but keeps no checksum of its database, and each member answers from its own. Nodes believed the first
member that answered. A member that rejoined compared its keys with one peer, and took any difference for its own fault. After a full stop, `up` compared nothing.

## Nodes

Batches and snapshots are now read from two members, and from the third if those differ. If a majority has the same damaged snapshot, its checksum
finds a sound copy.

Appends and barriers are on the path of every write and read, so they still ask one member. They depend only on the key `head`. Each append adds one
to its value, and etcd adds one to its version, so the two keep their distance for the log's whole life. A node learns that distance from a majority. It takes one
member's word while the distance fits and the number has not gone down, and asks the majority again otherwise, and after any call that failed. An append gets the
old head in the answer to its put, so it has no further operation, and 0.4.0 still recognises it in a member's Raft log.

| Option | Why not |
| --- | --- |
| Try another member after a bad checksum | A batch is checked only by the next one, so a damaged last batch would be applied. The head has no checksum at all, and a flip there can give a stale barrier, or acknowledge an append that the others refused. |
| A checksum in each batch | Stored logs and older nodes have none, and it covers neither keys nor the head. |
| A majority for every call | It doubles the entries in Raft for each barrier, and adds a round trip to each commit. It was not measured. |
| etcd's own check for corruption | Its alarm stops the whole of etcd. |

## Members

A member gives up its data only if a majority have the same keys and it has others. `up` compares all three at its end, and replaces the one that is outvoted,
even if it was running. On many machines no Upwell process stays beside a member, so `status` names it, and its restart replaces it.

A leader sends its database to a member that is over 5,000 entries behind, and the damage would then have the majority. Two members cannot vote, so before a
member catches up it checks the leader's log against the log's own checksums, and moves the lead if they fail.

**A wrong guess.** The first unit test flipped bits that the member never served, although its hash changed. Its database was under a KiB, and it seems that etcd reads so
small a one from a copy in memory. The test now stores more, and flips until the member's own answers show the damage.

## A member that skips entries

A second tester flipped random places in one member, and hit `consistent_index`, which says how much of Raft's log the database holds. Raised, it makes the member
pass over entries. That broke two assumptions.

If it skips a few, it misses an append and takes no later one, but its head keeps the right distance. A node that had last asked etcd before that append took its word: a barrier was stale, and an
append was acknowledged that the others refused. So a member's word now counts only for a head beyond the one that the node first learned, and an append that needed the majority
is read back from it. That costs a node's first append two more calls.

If it skips many, it votes but answers no write. `up` failed after 90 s, and no restart replaced it. A time limit would blame a member that is only slow. So a key is put through
another member, and this one is blamed only if it has applied that entry and its revision has not moved.

## A test that failed once

`test_nodes_start_beside_a_damaged_member_on_any_machine` once found nothing set aside. It then passed 120 times. The first guess was that a trim had removed the damaged
batch, but the logs showed that the round had taken 3 s, and a trim waits 60.

The test killed the member as soon as the marker showed in its database's file. etcd writes pages, syncs, and only then points to them. Killed in between, the member
drops those pages with the flip, and takes the batch from Raft's log again. With each sync delayed by 150 ms, 4 of 8 runs failed in that way, and in each the member served the sound marker. So the test
had made no damage. These tests now have the member commit its database first, and assert what they did before. One also stops the nodes first, since a last trim could replace the damaged snapshot.

Reading the comparison found two faults of the product, which a busy machine brings out. The first could give the same symptom, and the failed run's databases were gone, so it cannot be ruled out.

- If the hash at the other member's revision failed, the newest hash was taken. A write in between then passed for a difference. That set a sound member aside, or hid a damaged one
  because the sound two seemed to differ. Such a pair of hashes is now taken again.
- `up` gave its comparison up at the first write that took over 0.3 s. It now tries again for as long as all members answer. It still gave up, in silence, if a hash took over 5 s. It now
  asks again, and warns of a member that it has to leave out.

## What remains

**Cost.** A node must reach two members to start, to read the log from etcd, and after a call has failed. It reads those bytes twice. A member's restart reads the log from two peers.

**Left.** `status` finds a damaged head on any member, but other damage only once the committer has read it. Such a batch or snapshot goes at the next trim.
If one of the other two members is down too, reads of what differs wait for it. While a member skips entries, no other can rejoin, so restart that one first.
Nothing looks for damage in a running member's files that it does not read, so damage in two members can add up unseen.

**Tests.** `tests/unit/host/damaged_etcd_test.cpp` and `tests/cluster/test_etcd_damage.py`.

With etcd 3.5, `DamagedEtcdValue` once hung while it waited for its own damage to show. One put from outside ended that, so the member had been answering from a copy of its buffer.
The test now makes such a put between its tries. It asserts what it did before.
