# A cluster grows by adding empty shards

## The problem

The number of shards was fixed when a cluster was founded. Three nodes get 64. A model that tested scale grew such a
cluster and found that at 64 nodes the busiest took 1.5 times its share of writes, and that at 80, 16 owned nothing. The
target is 256 nodes from three, with steps that fall on them within 15%.

## The limit

A node takes whole shards, and a shard takes whole chunks. With k shards for each node, the busiest owns ⌈k⌉/k of its
share, so 15% needs k of about 7. A step of c chunks for each shard adds up to ⌈c⌉/c.

## Options

| | Many shards from the start | Splitting | **Empty shards, and epochs** |
| --- | --- | --- | --- |
| Three nodes pay | With 4,096, a checkpoint of 67 MB made 16,395 objects for 647, and took 8.3 s of processor for 1.8 | Nothing | Nothing |
| Clusters that exist can grow | No | Yes | Yes |
| Objects rewritten | None | All, at each doubling: 1 PB at 10 GB/s is 28 hours. Or none, if children share their parent's folder | None |
| Code that must learn of it | None | With shared folders: packs, parity sets, collection, holds, the scrub, rebuilds of an index and backups, all of which take a folder to have one owner | Whatever keeps a layout |
| Old steps spread further | Yes | Yes | No |
| A client of 0.6.0 | Works | Fails on every array, since it works out shards by itself | Works, unless it shares an array's writing with newer clients |
| Shrinking | Pays as three nodes do | Needs a merge | One more epoch |

The first column's figures are that model's, on 0.6.0. Splitting was judged on paper only. Its one advantage is old
steps, and a forecast mostly reads new ones, while other nodes can already help with a popular old tile. Its mistakes
would be in the code that deletes objects. A mistake with epochs mostly sends a request to the wrong node.

## Decisions within it

- **A stale reader is answered, not refused.** The first plan was to refuse it and have the client ask for the layout.
  But seven callers cut a read into pieces, some pieces span chunks, and a client of 0.6.0 cannot learn. So the node
  borrows the images, and the answer carries the epochs. That is one mechanism for all of them.
- **Each part of a commit names its epoch.** The design had assumed that the check of acknowledgements would refuse a
  write that was staged on the wrong shards. It does not. The committer replaces them by a position before it logs
  them, and an old lattice may touch the same shards with other chunks.
- **Former entries get the epoch too.** If a snapshot kept its own layout, one chunk would have two shards in one cache,
  and the revert of a deleted array would lose an epoch.
- **Only a newer client's write brings an epoch about.** Otherwise growth would stop every model that still runs 0.6.0.
- **Strides in a row.** The search for strides assumes that shard s lives on node s modulo the nodes, which growth ends.
  Numbering a step's chunks in a row is even over the shards, and costs nothing.

## What went wrong

- Levelling third homes by each node's load over all shards gave a skew of 1.56 after shrinking to 13 nodes. The first
  shards made up for later ones that were no longer in use. Counting only the set that is being dealt gives 1.04.
- A model that tested it found that a combiner joined small writes of old and new clients, so that the old client's
  array got an epoch and its next large write was refused. They are now combined apart.
- It also read that a recovery held later objects only in the shards of its point. The first fix listed twice as many
  shards until none had an object. But a small array may be the only one written, and lie in the last doubling. Its
  objects were then missing from the report, and the next growth deleted them. Listing all 65,536 folders would take S3
  as many requests, and a marker would be one more object that must never be lost. So an archive now lists its folders.
- Shards that were added after a recovery began at revision zero, like those of the first era. A later report of losses
  took their first objects for undone.
- A handle that knew of shards which a recovery had undone waited for them, until it was opened again.
- A read of scattered points could be cut by one layout and name the next. That was found by reading.

## Figures

The skew is what the busiest node takes of one step, over the mean. These are counts from the planner of homes, with two
copies, for a cluster that grew from three nodes one at a time, and a step of 16,500 chunks.

| Nodes | On the first 64 shards, as before | On the shards in use |
| --- | --- | --- |
| 64 | 1.50 | 1.06 |
| 80 | 1.88 | 1.02 |
| 256 | 4.00 | 1.07 |

The worst at any size up to 256 depends on the step: 1.50 with 8 chunks for each node, 1.19 with 16, and 1.10 to 1.12 with
32 to 512. While it shrinks, the worst was 1.146. No plan took over 10 ms.

Dealing homes by the disks' sizes is a separate gain. With disks that differ eightfold, in eight mixes of 6 to 256 nodes,
the plans fill 95 to 100% of the room, and 94% or more with a large machine down. Partners had to count for less there,
since a large machine may have only small ones. With real processes, four large machines and two small ones took writes
for 83% of their room while the archive was away, in one run. On 0.6.0 that model's script had reached 15%.

### From 3 nodes to 256 and back

Each run began with three nodes, and had a step of 8,250 chunks. No call failed, and every cell was
right. The real processes ran once, expelled no node, and took 16 GB at most. They ran with TLS, network namespaces and tmpfs, on a shared machine of 32 cores whose load was 43 to 142.
They also served a model, 64 readers and overwrites. So their times are upper bounds.

| Nodes | Shards in use | Skew in the simulator | Real processes: skew of an old array, and of a new one | Settled after | Longest step, and read |
| --- | --- | --- | --- | --- | --- |
| 16 | 128 | 1.06 | 1.00, 1.00 | 6 s | 1.1 s, 0.1 s |
| 64 | 512 | 1.07 | 1.08, 1.07 | 9 s | 3.4 s, 0.5 s |
| 80 | 1,024 | 1.07 | | | |
| 128 | 1,024 | | 1.07, 1.07 | 12 s | 4.5 s, 0.4 s |
| 140 | 1,024 | 1.11 | | | |
| 256 | 2,048 | 1.09 | 1.10, 1.08 | 26 s | 11 s, 0.4 s |
| 16 | 128 | 1.06 | 1.06, 1.06 | 177 s | 7.7 s, 1.4 s |
| 3 | 128 or 64 | 1.01 | 1.01, 1.01 | 33 s | 3.0 s, 0.3 s |

With a step of only 512 chunks, another run had 1.08 at 16 nodes, 1.05 at 48 and 1.24 at 80, which is under 7 chunks for each.

Three earlier results had looked like faults.

- **A skew of 2.37 at 16 nodes** was the test's. New nodes are listed as up about 0.2 s before the committer hears them
  and deals them homes. In that moment no shard is moving, and the test took the cluster for settled. It measured while 53
  shards moved. It now waits until every node has shards. `status --wait` has the same gap, and `rebalance` waits for such nodes.
- **The run never got past 140 nodes.** One thread simulates all nodes, and 7 simulated seconds took it over five minutes. No
  function took a tenth of that. Half as many chunks, which is the documented 32 for each node, bring it to the end in seven minutes.
- **Real processes once had not settled at 16 nodes after 90 s.** This is not explained, and its logs are gone. Three more runs
  settled in 2, 3 and 6 s, the last after 45 s of writing.

Shards are added for the nodes that have registered, even before those are heard. So the new shards first go to the old
nodes, and move again a moment later.

## Not done

**etcd does not go from three members to five by itself.** Succession only gives an existing place to another machine. The
number of places is the length of the setting `etcd`, and the roster, cold starts, salvage and every majority take it from
there. It would need a roster that may be longer than the setting, with each new member joining as a learner, and cold
starts that count a majority of either length meanwhile. A mistake there lets an old disk overrule the newest log, so it
needs the model of witnesses changed first.

**Second layouts keep the shards of their array's first steps.** Their number of shards is not stored, and a client of 0.6.0
takes it from the array. So even a new layout on more shards would send that client to the wrong nodes, and a node borrows
images only for a reader that has missed an epoch. It would take a stored number, borrowing for such readers, and
epochs for layouts, which the schedule of claims would have to follow.

**Attached arrays keep theirs too.** An epoch begins above all that was ever written, and comes about by a write. Attached
steps are never written, so it would take a rule of its own for where their epoch may begin, and `attach --append` would have to ask for it.
Attaching the files again gives a new array on all shards, and copies nothing.

**A client of 0.6.0 cannot stage a write in a later epoch.** The committer could have the new members copy the pieces, as
a client does for a ticket. That would put it on the path of the data for every such rank.
