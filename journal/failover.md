# A machine's loss or return

On 16 separate machines with 3,000 ranks, 0.6.0 stopped all writes for 20 s when a machine returned, and a loss delayed a step by up
to 7.6 s. At full size, on 64 nodes, nine healthy nodes were put in quarantine. No cell was wrong in any of these.

The limit is the failure timeout of 1 s, which nothing can spare a silent machine. After it come an election, an expulsion, the
stand-ins' joins, the copies and the commit: about ten round trips and five appends. So a loss should add little more than 1.1 s to a step,
and a return nothing. The targets were 2.5 s for a step and 1.5 s for a read.

## Ranks that went on alone

A rank sends its tile to one node, which [combines](write-path.md) it with others. At any trouble that node gave its batch up, and each
rank then greeted eight members and the committer by itself. Some 20,000 handshakes starved commits and reads. The stories in
`failover_test.cpp` count such ranks, and 15 of the first 16 failed on the old code.

| Trouble | What happens now |
| --- | --- |
| A member joins while a commit is under way, as after every loss and return. | The new member copies the pieces, and the batch commits again under its id. |
| There is no committer, or it waits for etcd. | The batch asks again. |
| Staging has stalled for 3 s. | It waits for any member that answers probes, since its ranks would wait as long. |
| The combiner crashes, is expelled or cannot reach a member. | Its ranks turn to another node, on which they agree without a word. |
| It had committed before it failed. | The second node finds the id in the log, and has the committer confirm it. |
| Its part of a collective write still lies with the committer. | The gathering starts again. |
| It is cut off from its peers, but not from its ranks. | It gives up once it has heard no peer for a timeout. |
| A rank waits for more than 150 ms. | It used to follow the map on two more nodes. It now does so only if its combiner seems gone. |

Options that lost, and wrong guesses:

- **The shard's other members as second combiners** was built first. If the link between the two is broken, neither can stage, and each step
  would take 15 s. So the partners now come last.
- **Turning to another node as soon as packets go unacknowledged** would hide the handshake in the timeout. But full links lose packets too, and a write
  that is in two batches spoils one of them. It was not built.
- **Keeping the cells until the commit** would spare the copy. But a collective write would then hold memory for which its own late ranks wait.
- A node that had failed a probe counted as gone. But every node fails its probes after etcd has stalled for 2 s, so all ranks would have followed the map just then.
- The combiner at first gave up after a write window. Seed 374 has a commit that is logged and then waits longer than that, and its writer was left in doubt for good.

## Waits that added up

| Wait | Cause | Change |
| --- | --- | --- |
| A step took 2.0 s after the committer was replaced at 1.0 s. | Members' requests for the log stood at the old committer for a whole timeout, so their bookmarks were late for each commit. | A request ends when its source is replaced. |
| After a stall of etcd, a failure among 64 nodes was noticed in 4 s. | One timeout served verdicts and barriers, and [etcd's delay stretched it](relay-tree.md), by up to 17 times at 256 nodes. | There are two. Only late heartbeats stretch the verdicts', by up to five times. A first form stretched it at any size. Seed 667 then showed five nodes taking 3.5 s to expel one, after the committer had paused for 0.8 s. So clusters of under 16 again get no stretch. Larger ones still take a committer's pause for overload. |
| The same, by way of the relays. | A member leaves out heartbeats while its relay speaks for it, and the gap counted as lateness once a slow etcd had ended that. | It says for how long it left them out. |
| A stretched barrier waited for a dead committer. | | The stretch holds only while its source is heard. |
| A second machine that failed with the committer cost a second timeout. | The new committer started its clock anew. | Observers say for how long it has been silent, and keep a silent subject when their ring turns. |
| Relayed members stood for committer 0.4 s late. | They took the last moment at which they still trusted their relay for the committer's last answer. | They take the relay's last word. |
| 50 ms before the stand-ins. | The committer slept between `gone` and the moves. | It goes on at once. |

## A slow disk

A disk was bad once it lagged by 2 s, so one that synced in 1.5 s stayed, and steps took 8 s. A lag also says nothing of an idle disk, with which it could be compared.
But every node syncs its bookmark about once a second, busy or not. It now reports how long the latest took.
A disk is slow once that has been over half a timeout, and eight times the median, for four timeouts on end. If several are slow, those that move the most bytes are spared.
The first design had each node report its quickest sync of the last 4 s. When all disks slow down together, the first whose window has turned over would then look slow alone.

It then goes the way of a hung disk: it is expelled, registers again, and gets no shards while it is slow. `status` names it, and it moves etcd's leader off its machine.
A quarantine was the first idea. But the committer has no heartbeats from such a node, and the observers would have released it every 15 s.

## False verdicts

**Clients cannot reach it.** A client complained when a probe had met 400 ms of silence. But a probe goes by an open connection, and so waits behind
the client's own cells while the node has no memory for more. And the share of complaints was taken of the clients that had been *answered* in the last
second, of which an overloaded cluster has few. A client now complains only if the machine refuses it, acknowledges nothing, or has not greeted it in 3 s.
Clients whose requests are under way count as having reached the node. That these two caused the nine verdicts at full size is inferred, since nothing logged the evidence.

**Full links.** A link excused lateness only above 40 MB/s, or if most nodes were late at one instant. Now each node notes when even the best answer to a round of its probes
is held up, and remembers that for three times as long as it lasted. If a quarter of the nodes do, and at least three, lateness is no symptom.

The excuse at 40 MB/s stays beside that. From inside, a choked link has the same queue as a full one, so a queue alone cannot clear a single node. Proof that other links
do better would take padded probes, which a shaper's burst fools. Both rules only ever spare a node. The price is that a sick node is found later while many links are full.

## Figures

One run with real processes had only the changes of the first section, and the first row of the second. It had 16 nodes on four cores, 3,000 ranks and 100 readers, with TLS,
and etcd stood still for 0.7 s in every step. The committer's machine was cut off amid a step. The column for 0.6.0 is an earlier single run on a busier machine, so the two were not timed in turn.

| Longest step / read, s | 0.6.0 | Ranks stay combined |
| --- | --- | --- |
| Calm | 1.1 / 1.0 | 1.4 / 1.25 |
| The loss | 11.9 / 4.8 | 4.0 / 1.5 |
| The return | 9.1 / 2.0 | 1.8 / 1.4 |
| Writes that went alone | 5,448 | 0 |

The loss missed its target there, and etcd's stalls still stretched the timeout in that run. The later changes have been shown only in the simulator, where these bounds hold.
Their stories were not run on the old code, and no change was timed by itself.

| Story | Bound on the step |
| --- | --- |
| A combiner crashes, at 30 moments | 0.5 s |
| A combiner or the committer is paused or cut off, at 40 moments | 2 s |
| One of 64 is cut off, 3 s after etcd has stalled for 2 s | 1.6 s |
| The committer and one more of 64 are cut off, while etcd stalls for 1 s | 2 s |
| One disk syncs in 1.5 s | 0.3 s from the tenth second on |

With all eight links at 4 Mbit/s for 30 s, the code before these changes replaced its committer, expelled three healthy nodes and put two in quarantine. That run has not been repeated since the changes.

## What is left

- A slow disk under etcd alone is not noticed, since only the nodes' disks are compared.
- After etcd has stalled for over 3 s, a member replaces the committer for no reason. That costs a few milliseconds.
- A calm step waits for two commits in a row at each combiner: its first batch leaves with one write, and the next waits for that commit. Whether that explains the 820 ms of a calm step at full size was not measured.
- Two seeds failed just after these changes, 208 and 219. [They were traced later](old-seeds.md), and neither was caused by them.
