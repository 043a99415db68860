# Lateness must not make more work

**Problem.** At four times its pace, `forecast` at the `real` size stalled under 1% with its files in memory, and 13 to
87% on a real disk. Behind one disk of 400 MB/s it stalled 77%. At 800 MB/s it was calm, but never recovered from a pause
of 2 s. So the cause was how nodes meet a queue, and not the disk's rate.

## The limit

The workload's recent steps just fit into memory: 308 chunks on a node that holds about 330. Its three cold jobs pass
through the rest. So each image that is held twice, and each buffer, evicts a chunk that will soon be read again.

These are the MB/s that must be loaded into memory, from a replay of the trace on eight caches that load on demand.

| Policy | 330 chunks a node | 290 |
| --- | --- | --- |
| Belady | 161 | 222 |
| Each chunk's true frequency, and each job's next 16 reads | 176 | 237 |
| Counts blended by tile and step, and each job's next 16 reads, as the nodes have | 187 | 242 |
| The same, with the next 64 reads | 180 | 238 |
| Counts alone | 199 | 266 |
| LRU | 361 | 624 |

The figure of 119 MB/s, which nodes exceeded 2.6 times, is Belady's with all memory pooled and none of it in buffers.
**It was a wrong guess that the ranking was at fault.** It is within 16% of Belady at the room that a node really has,
and an oracle of frequencies would gain only 6% more. Part of the excess came from images that two nodes held.

## The loops

| Loop | How it showed | Change |
| --- | --- | --- |
| Loads and replies took their memory before they queued, and so evicted images. | Images shrank from 1,970 to 1,510 MB on four nodes. | The disk's window is always on. A read or prefetch waits there, or for the load that it shares, and takes memory afterwards. |
| A late read was hedged, and the other member loaded the same chunks. Its win sent all of a process's reads there. | Non-owners answered 253 requests a second. | Halfway to a hedge, the client asks the node. A disk that is busy and still answering is an excuse. A busy member loads nothing for a hedge, unless the owner is silent or its disk is stuck. A node that has meanwhile answered in time is not avoided. |
| Waits for loads counted as a node's lateness, so it shed readers to colder nodes. | | An answer says how long it waited for loads, and the client takes that off. While memory is short, a node sheds only once 30% of its readers find it late, and not 15%. |
| A tile with 0.8 of a node's mean load was spread over two nodes, and both then held all of its steps. | On full cores, 121 of 145 detours a second were these. | While memory is short, that takes 1.5 times the mean. |
| A chunk from the archive was written to the busy disk, and often read back. | Writes to the cache were 30% of the disk's traffic. | While the disk queues and the archive does not, they go straight into memory. |
| The prefetch's lead followed the disk's delay, and grew to 1.7 s. | | It is at most 100 ms, or four times a load with no queue. |

The journal's writes pass the window, so they meet only the few loads that it admits. Holding all loads back during a step
was not built: at 400 MB/s a step fills the disk for over 200 ms, which is more than readers have in hand.

## Who says that a hedge is useless

| Option | Why not, or why |
| --- | --- |
| The node sends word by itself | Calls have one answer, and every late request would cost a message. |
| Each answer carries the disk's delay | It is old news when a disk hangs, so that would be got round later. |
| The other member asks the owner | A dead owner would cost a further timeout. |
| **The client asks at half its patience** | The answer is there when the hedge is due, so a stuck node is got round no later. One answer serves all of a process's late requests. |

The question alone was not enough. With it, but without the members' refusal, eight nodes on a shared disk still copied
97 MB/s for detours. Probably a step's writes made the disk seem stuck to all owners at once.

A busy member at first refused every such load. Then one hung disk among idle ones held a simulated read up for 1.06 s,
against 26 ms before, since a member that takes over soon counts as busy. So a reader who has no word that the owner is
well marks its request as overdue, and a member refuses that only if its own disk is stuck too. The stories `OneBadDisk`
hold a disk that hangs, fails or crawls to about what the earlier code did: among idle disks a stall of 0.7% and a read
of 35 ms, where it had 0.63% and 26 ms, and among busy ones 18% and 2.4 s, where it had 18 to 24% and 1.1 to 2.6 s.

A first version excused every answer that had needed a load at all. A node behind a full link then never shed, which the
story `BusyOwner` caught.

## Eviction

A scan's chunks are worthless once they are read. But with ten of them among 320, a fifth of the draws of 48 miss them all.
Now the 16 latest arrivals are weighed too. These are the bytes loaded over Belady's, by `upwell simulate` on seed 11,
with that change alone.

| Workload | Before | After |
| --- | --- | --- |
| `thrash` | 1.16 | 1.07 |
| `forecast`, `small` | 1.55 | 1.49 |
| `forecast`, `real`, pace 4 | 1.58 | 1.52 |
| `scattered` | 1.83 | 1.83 |

## Waits for guesses

A handle always counted its wait for a guess under way, so `upwell waits` had it. The nodes' `read_wait` did not, and such
a read counted as ready. Clients now report each such wait, with its tier, to the node whose answer came last. In the story
`BusyDisks`, jobs wait 159 s and nodes count 161. Before, jobs waited 184 s and nodes counted 16.

## Figures

**The targets were not shown to be met.** They are a stall of 1% behind 400 MB/s, and calm 5 s after a pause. These are
single runs of seed 4177, with eight nodes and their jobs on twelve cores of a machine whose load average was 140 to 180.
The cores were 80 to 99% busy, so they were a limit as well as the disk. The runs lack only the mark of an overdue hedge.
No value was wrong.

| Jobs on recent steps | Disk | Code | Stall, % | Loaded, MB/s | From the archive, MB/s | Detours a second | Images, MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Half | 400 MB/s | Before | 51 | 495 | 257 | 274 | 3,350 |
| Half | 400 MB/s | After | 4.3 | 328 | 161 | 51 | 3,960 |
| Half | 800 MB/s, with a pause | After | 20 | 299 | 127 | 15 | 3,970 |
| All | In memory | After | 6.3 | 369 | 127 | 32 | 3,940 |
| All | 400 MB/s | After | 47 | 349 | 146 | 36 | 3,900 |
| All | 800 MB/s, with a pause | After | 44 | 399 | 134 | 42 | 3,940 |

With all jobs, the loads now stay near those of the run in memory, however late the jobs are. But that run is not calm
here, and in the pause's runs the cores were full. In the simulator, jobs are calm again 2 s after a pause has ended.

Nodes still load about 370 MB/s, so the aim of coming near Belady was missed too. The replay above suggests that about
190 is possible. [A later trace](disk-bytes.md) explains the rest. Only the change to eviction was timed alone. On a smaller cluster in
the simulator, the rule for spreading and that change together took the loads for each read from 0.47 to 0.18.

## Not done

- Full cores still make more work. Six cores that were full loaded 281 MB/s, before the last two rules for spreading and
  shedding, and that was not measured again. Nor was the rate at one and a half times capacity.
- A slow archive and a full link were examined only through the existing stories.
- `cold`, `newest`, `rush` and `ensemble` were not timed, nor was a bulk read behind the window.
- The scorecard's rows `disk/busy` and `disk/paused` have not been run.
