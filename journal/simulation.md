# Simulating the shipped code, and judging it from outside

## The problem

The promises fail only in rare orders of events: a commit that a handoff overtakes, a lease that
runs out behind a cut. Real processes meet few such orders an hour, and cannot repeat one.

## The design

The node and client run unchanged on a simulated runtime, so a run of about 18 simulated seconds
costs about 70 ms of CPU and replays from its seed. docs/internals/testing.md describes it.

Three ways to judge a run were compared by argument, and the last was built.

| Option | For | Against |
| --- | --- | --- |
| Compare reads with a model that follows the log's versions | Simple and linear | Trusts the versions that it should test; real clients could not use it |
| Search over sequences of operations, as for a register | Exact | Exponential in the writes of unknown outcome, and the state is a whole array |
| Give each write its own values, derive the orderings that reads force, and search only what is left | Exact, and almost all is forced | Needs a value that names its write |

The same values let the simulator count durable copies without knowing any format: it looks for
them in the bytes that each disk syncs.

## Seeds

| Code | Seeds | Failed | Cause |
| --- | --- | --- | --- |
| 41a9a4f | 100,000 to 199,999 | 9 | Bugs 7, 8 and 9, once each. Six runs took a 256 KiB disk past its cap, by 8 or 20 KiB. |
| edde151 with the fix for bug 10 | 200,000 to 299,999 | 3 | Bug 12. A scrub's warning that lingered. One orphaned object. |
| ce2863e, with every fix | 300,000 to 349,999 | 1 | One orphaned object. |

The first set took 115 CPU minutes. It held 1.8 million simulated seconds, 1.4 million faults and
operator's commands, 6.4 million acknowledged writes, 19 million checked reads and 7,466 recoveries
from a lost log. The log was trimmed in 85% of runs, garbage collected in 97%, and helper nodes
answered in 42%. The disk cache evicted in only 6%.

One seed in all, 253,624, got a wrong cell: bug 12. The other bugs were stalls or wrong errors. At
that rate, 50,000 clean seeds do not show that no such bug is left.

The orphans are not fixed, and the check still fails on them. A deposed owner's upload can land
after the shard's last garbage collection, and then stays until the shard is next written back.

## Bugs found

Each is a scenario in `tests/scenarios/found_bugs_test.cpp` that failed before its fix.

| | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 1 | A step that `wait` had announced was out of range. An array that "already exists" was not found. | Nodes described arrays on their lease, but a client can learn of an edit before it is acknowledged. | Describe after a barrier. |
| 2 | A new cluster never got homes. | It waited for a founder that had been drained. | Count drained founders. |
| 3 | A shard was never served again. | With full journals and a piece missing on each, joining needed room, room needed write-back, and write-back needed an owner. | Serve without the piece if there is no owner, and read it from a peer. |
| 4 | A committer with a stalled disk was expelled and seated again four times a second. | Each new committer forgot whom the last had shunned. | Shun any member that reports a bad disk. |
| 5 | A cut of 0.4 s held reads for seconds after it healed. | One lost request to etcd blocked every later barrier. | Start another after half a failure timeout. |
| 6 | After `upwell recover`, every node exited as drained, if any node had ever been drained. | Recovery clears each node's member, and a starting node's own is also nobody. | Compare only once registered. |
| 7 | Of three nodes, one with a stalled disk was not replaced. | The only stand-in was still shunned for an earlier fault. | Fall back on the node shunned longest ago. |
| 8 | With readers alone, a hung disk went unnoticed, and reads waited for it. | Only journal appends were timed. | Probe the disk. |
| 9 | A recovered cluster waited for a founder that was gone. | The recovery point was older than the first homes. | A new era needs two founders. |
| 10 | The loop of bug 4 again. | The fix for 7 fell back before the healthy node had been heard from. | Wait until it has. |
| 11 | A wait on an open array said that it did not exist. | As in 1. | Refuse only after a barrier. |
| 12 | **A snapshot showed a write made after it.** | The step had been dropped, so the archive kept only the snapshot's image, which made that image look current. The load moved its version forward, failed, and on its second try took a newer image from memory. | Start each try from the reader's version. |

## What the simulator missed at first

- **Leases.** With `ignore-lease-expiry` or `leave-before-lease-ends` on, 500 seeds passed. A client
  behind the cut soon blocked on a write, so nobody asked the node that had been left behind. With
  watchers that only read, both fell within 62 seeds.
- **Recovery, a second index page, and work on other threads.** Line coverage showed that no seed
  reached them. Losing the log found bug 6 in 18 of the next 4,000 seeds.
- **Stalls.** Runs demanded only that the cluster be whole in the end. Time limits under single
  faults found bugs 4, 5, 7, 8 and 10.
- **Errors that nothing judged.** Bug 11 was two lines in the counts of the first 100,000 seeds.
- **Two narrow races.** `commit-without-all-acks` once took 136 s of seeds to catch, and
  `skip-recheck` survived 500. Both are now scripted, and caught in under a second.

## Checks that asked too much

Each of these was narrowed after it failed, so each marks a limit of the product.

| Check | What failed | What is demanded now |
| --- | --- | --- |
| Reads in 2 s, writes in 3 s | A node cut from etcd alone: writes took 3.0 to 3.6 s when it was the committer. | Only harsh runs have that fault. |
| The same | A disk that takes up to 2 s an operation is under the threshold for expulsion, and one lone stuck read is never noticed. | Mild runs hang the disk for 5 s or more, and reads get 3 s meanwhile. |
| The same | Operations that met two faults in a row. | Faults are 3 s apart. |
| No disk over its cap | Journals set aside by a recovery; cache files on a disk that fails changes; caps with no room for two journal segments. | Waived in the first two cases. The third gets two segments of slack. |

## Seeds that failed in 0.3.0

Of the 100,000 seeds from 30,000,000, eleven failed at `3850d62`. None gave a wrong cell.

| Seeds | Cause | Fix |
| --- | --- | --- |
| 30037530, 30075640 | A `rebalance` placed the shards on one machine before the other had registered. The log stays below level 3 until all founders have come, so the first homes ignored machines altogether. | The first homes heed machines at any level, and `rebalance` refuses to begin on one machine while more are expected. |
| 30022750, 30045442, 30045492 | Ranks of a collective write waited for up to 10 s at a committer that had been deposed. | It sends them away. |
| 30075460, 30086224 | Of three nodes, one was in quarantine when the committer failed. The third had no majority, and waited five timeouts. | A node in quarantine votes. |
| 30030672 | The harness charged the cluster for the time in which the client itself was frozen. | That time is taken off. |
| 30043735 | In the harness, sends to a peer that had closed backed up for ever. | They fail, and a contract test shows that real ones do, with and without TLS. |
| 30077271 | In the harness, a cancelled backup's last upload landed between two restores. | The first restore waits for it. |
| 30041066 | The harness's operator stopped watching `status` after 4 s. A lost marker shows within 7 s. | He watches for 8 s. |

Of the 100,000 from 40,500,000, eight failed at `913d7a4`.

| Seeds | Cause | Fix |
| --- | --- | --- |
| 40555799 | A recovery point that took longer to store than three checkpoint intervals was overtaken each time, so the log stayed full. | A refused point doubles the wait, as a late root does. |
| 40590738 | A write that the committer held back gave up after three ids, well before its timeout, and advised splitting it. | It goes on until its timeout. |
| 40595358 | A deposed committer logged a collective write, while one rank still waited at the new one. | Any verdict on the id ends the wait. |
| 40568948, 40572115 | A writer learned of a newer map just after it had planned, and slept for a second. | The answer wakes it. |
| 40577661 | A read found a block of a second layout damaged. Only the scrub had it built again. | The scrub looks at once at what reads have met. |
| 40572844 | A node kept the index of a Zarr shard that it had read while the file was garbled. | Damage drops the cached indexes. |
| 40519735 | A healthy node was put in quarantine, and stayed there. | See [the observers](sick-nodes.md), which were reworked. The seed was not replayed. |

Of about 99,000 from 51,650,000, nine failed at `be752e4`.

| Seeds | Cause | Fix |
| --- | --- | --- |
| 51747977 | **A chunk of an attached Zarr store read as fill.** A second attach, which was then refused, had cached a shard's index while the file was away. In S3 its listing had the same second as the first, and so the same key. | The key has the file's stamp. |
| 51680087, 51716826, 51741183, 51745409 | A node aborted when it looked up the address of a member that had gone during a suspension. | Such a member has an empty address, and the call fails. |
| 51716686, 51732219, 51739063 | A rank that gave up took "not now" from a restarted committer for an answer, so the others waited for 10 s. | It asks again. |
| 51730638 | Where requests are billed, an empty mark outlasted its shard's data by 132 s, and 120 are allowed. | An empty shard is collected without the rest. This seed was only shown to finish in that time. |

Of the 100,000 from 62,380,000, four failed at `2041c2e`.

| Seeds | Cause | Fix |
| --- | --- | --- |
| 62429196 | **A backup succeeded with a damaged pack.** Garbled transfers made an index seem lost, so its packs were copied unchecked. The next round had the index, and skipped them. | Only a pack whose blocks were checked is skipped. |
| 62380822, 62456446 | `status` kept a layout's trouble after the steps that it could not read were dropped. | It reports trouble only while steps are lacking. |
| 62380029 | With a lost manifest and 16 KiB of memory, reads of lost chunks grew slower with each one, until one timed out instead of giving `DataLoss`. The nodes rechecked those chunks in the name of that reader. | Rechecks have low priority. |

Of the 100,000 from 66,520,000, none failed at `c1b2767`. Each earlier sweep found faults that the one before had missed, so
that does not show that none is left.

Two more sweeps followed, after large cells had been given land so that their pieces are compressed. Two of the 100,000 from
72,620,000 failed. Two of the 100,000 from 93,530,000 failed at `1589294`, and two of the 100,000 from 103,680,000 on the final code, `e5f36ec`.
No cell was wrong or lost in any of the six.

| Seed | What happened | Outcome |
| --- | --- | --- |
| 72632917 | The check for durable copies missed a compressed piece that lay across two strips of a large write. | It now looks at the durable bytes around such a write. |
| 72635602 | `lost` left out damage that only the shard's last owner had met. | [The log now lists it](losses.md#damage-that-only-one-node-knew). |
| 93547597 | A write was told to stage again, and a disk that was full of abandoned writes kept it waiting for longer than its window. The log had forgotten that stretch, so the write ended as "outcome unknown", although every answer had said that it had not committed. | The committer tells such a writer to ask again every quarter of a window. It then knows that it has expired, and starts again. |
| 93620002 | The run capped slices of write-back at one byte, and each slice waits 0.5 s for a pulse in a billed archive. The flush took 175 s, and 120 were allowed. | The check was wrong, since real nodes make their slices larger. Such runs get 0.5 s for each slice that advances a root, so a stall still fails. A scenario shows that 320 such commits settle within 15 s without the cap. |
| 103725094 | **A write had both copies on one machine.** A `rebalance` had begun without one founder. A drain then removed the second of the two machines that the log knew, although the operator had three. | That drain is refused until the founders have joined. If two drains overtake each other, the homes stay on two machines and writes wait. |
| 103749032 | Two writes took 3.2 s behind a node's thin link. The node had been found sick after 1.7 s, but was kept: the third node was still shunned for a slow disk that had since recovered, so it seemed that nobody could stand in. | A node that is fit now counts as a stand-in. The same writes take 0.6 s. |

These four were mended in 0.4.0. All replayed at `8903f78`, and with the fixes each run is the same up to the moment that its fix acts. Each has a
scenario in `found_bugs_test.cpp` that failed first. The first notes on them had blamed the check for three, and only one was its fault.
For 103749032 the first guess was a small write queued behind a large one of the same client. That was true, but the link was full throughout, so no order
would have saved both. For 93547597 a fixed period of asking was rejected: every ask is a record, and thousands of ranks would send one each second of a failover.
With these fixes alone, none of the 12,000 seeds from 117,400,000 failed.

The watchers run on the nodes' own machines, so they no longer reach a node's fast path. The stories of a cut-off node hide
that their reader is local, and still do.

## Planted bugs that seeds seldom catch

In 400 seeds for each of 38 planted bugs, 14 were caught by fewer than 3% of the seeds, and three by none. Any change to the
code could hide such a bug for thousands of seeds, and the stage took up to 7 minutes. Runs that draw only the needed fault
would still depend on luck, so these bugs now have stories. Eight of the stories were tried in 40 worlds each, and caught
their bugs in all. The stage takes 16 to 48 s on four cores. `flood-etcd` was caught by a collapse, which a later change
happened to prevent, so its test now counts the barriers that etcd gets.

## A proxy that imitates a crash

New steps go on without a member that seems to have crashed. When a proxy in front of a node died, the node seemed so, kept
its lease, and gave a reader on its own machine fill for acknowledged cells. `false_death_test.cpp` shows it.

| Option | Why not, or why |
| --- | --- |
| Compare both ends' addresses, and trust only a direct connection | It costs reads nothing, but a transparent proxy passes. |
| Have the member drop its lease when its observers' connections close | It may not hear of that in time. |
| **A member passes a barrier for whatever could go on without it** | Chosen. Safety no longer rests on the verdict. |

An append goes on at once too, so a read such as `a[-1]` or `a[:]` needs the barrier. On a busy machine with three nodes, a small
one took 2.3 ms instead of 60 µs (medians of 3 × 1,000). So only arrays that have grown pay that. In return, an array's first
growth waits for the lease of a member that has just been expelled.
