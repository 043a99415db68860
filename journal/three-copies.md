# Three copies, where etcd has five members

## The problem

A trial on 0.4.0 killed two random machines of 64, and the newest step was unreadable in 7 of 24 tries. Two lost notaries of three also
hold up every overwrite. At 256 machines, two are often down together.

## What changed

The log holds the number of copies, and a third home for each shard. The rest follows from that number: five notaries, bookmarks on three
machines, and a start after a power cut without two machines. The number changes in the same record as the homes, so no state has one without the other.

| Where a commit's three copies are enforced | For | Against |
| --- | --- | --- |
| The log demands three | The simplest promise. | Four machines less two, or three less one, take no writes. |
| The log demands three while three members are in good standing | | A member with a dead disk is in good standing, and would stop all writes. |
| The committer logs how many it can demand | Exact. | One more record and concept, and writers would wait for stand-ins. |
| **The old rule: all of the write set, and at least two machines** | Clients of 0.4.0 work unchanged. | Between an expulsion and its stand-in's seat, a write has two copies. |

Only the last was built. Its gap costs nothing that the others save: every earlier write of that shard has two copies then too, until the stand-in has fetched it.

The third member does not mirror the owner's disk cache. It would take the room of the second, which one failure makes the owner. That choice was not measured.

## What three cost

`forecast`, `full` (64 nodes, 3,000 ranks, 1,500 jobs), 45 s, TLS, 30% land, through `upwell bench` on one quiet machine of 32 cores. The two took turns, each run with a new seed.
The second run with three copies and the third with two each waited about 150 processor-seconds for the host. No read was wrong, and no call failed.

| | Two copies | Three copies |
| --- | --- | --- |
| A step, median, ms | 245, 260, 376 | 336, 476, 389 |
| Until its readers have it, ms | 261, 286, 431 | 359, 520, 411 |
| Stall share | 0.11%, 0.17%, 0.33% | 0.16%, 0.47%, 0.16% |
| A read, median, ms | 0.11, 0.11, 0.16 | 0.14, 0.19, 0.16 |
| Read from the archive, GB | 2.21, 2.18, 2.31 | 2.15, 2.51, 2.21 |
| Processor time with the preload, s | 1,090, 1,136, 1,275 | 1,346, 1,450, 1,413 |

A step takes 1.5 times as long, which is just the ratio of the bytes. The stall shares overlap. Separate machines and chunks of the `real` size were not measured.

## Two failures on real processes

Twenty machines in five racks, each a network namespace, ran under 32 writers and 32 readers on one busy host. Each fault struck the committer's machine or rack, and one more machine with a member of etcd, so that etcd's leader was always hit.
No call failed, and no write was lost. The table has the longest write and the longest read in seconds, from one run.

| | Cut off | Paused | Killed | Wiped |
| --- | --- | --- | --- | --- |
| Two machines | 2.2, 0.7 | 2.8, 3.0 | 0.9, 0.6 | 0.8, 0.7 |
| A rack and a machine | 3.9, 3.7 | 2.9, 3.0 | 1.0, 0.7 | 1.2, 1.0 |

## The default

A tenth of a second for each step is cheap beside a step that cannot be read, so the manual advises three from about 32 machines on. That size is a judgement.
But with three members of etcd, two failures can stop the cluster whatever the copies. So `init` chooses three where it is given five members, and advises
five to a large cluster. `up` stays at two, since one machine fails as a whole.

## What still assumed two

- **A client followed the map at two nodes.** If both hung, it learnt of their expulsion only when its calls timed out after 3 s. Reading the code, I had guessed that other refreshes
  would cover this. A scenario and three mild seeds showed writes of 3.15 to 3.29 s. There is now a follower for each copy. They also keep to different racks, since a rack and a machine later took all three.
- **A log that is put back may say three copies after the cluster went to two.** Nodes would then start without the only two machines that know better. So bookmarks
  stay on three machines until the change itself is on three.

## What is left

- If the committer and another machine hang together, the new committer gives the other a full timeout of its own. Writes then wait about 2 s, and not 1.
- A running cluster cannot go from three members of etcd to five. `status` says when etcd is what limits it.

## How `status` is kept honest

It counts only what it has just heard to be well. The simulator asks it, and then kills, pauses, cuts off or wipes that many machines at once. No data may be lost, and in a mild run no call may fail.
With only three notaries planted as a bug, seed 416 was the first to fail, which is too rare for each build. So a scenario catches that one.
