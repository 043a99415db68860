# One fair queue, and a short line at the archive

## The problem

In 0.1.0 every queue was first come, first served, a read took its answer's memory before it loaded anything,
and a request ran on after its caller had gone. So 1,024 cold readers got no data at all, eight of them stopped
reads from memory, and 24 stopped clients held everyone up for 16 s.

## Who is asking

The queues are a dozen semaphores, several calls below the handlers. Passing a caller down to each would have
changed most signatures in `node/` and `tiers/`. Instead the scheduler keeps a 12-byte `Requester` with each
suspended task, and `Semaphore` orders its waiters by it. The transfer threads and the capped link got
fairness from that without a line of their own.

Shared work needed two changes. It belongs to all who wait for it, so that one who leaves cannot cancel it. And
each of them queues for it separately, so that a `high` reader never waits in the place of a `low` one. Only
handlers that change nothing can be cancelled: a staging or a commit always runs to its end.

## The archive's window

The archive serves all that it is sent at once, so an order holds only if the waiting happens on the node. The
figures are from three nodes, chunks of 1 MiB and an archive of 40 MiB/s, on a busy machine. One user has 64
threads of random reads.

| Window | A second user with one thread | A paced `high` job that needs 20 MiB/s |
| --- | --- | --- |
| Starts at 16 MiB, and tolerates twice the least delay | 4 MiB/s | 6 MiB/s |
| Starts at one read; others wait while a `high` reader does | 12.5 MiB/s | 13.5 MiB/s |
| Tolerates a third more, plus jitter; any cold `high` read holds others back | 11 to 14 MiB/s | 15.5 MiB/s |

The wrong guess was that the least delay would show itself. A window that starts large measures its own queue,
takes that for the archive's latency, and never shrinks. A node that has never seen the archive quiet still
overestimates it, which is why a user with one thread gets about a third and not a half. With four threads it
gets nearly half.

Serving the newest request first, as some servers do under overload, was rejected on paper. A read needs
answers from several nodes, and each would pick a different newest read. Nodes keep the order instead, refuse
what can no longer finish, and let a refused part jump the line if other parts of its read have been answered.

Under ten times the load, 83 to 89% of the archive's rate ends in finished reads. The likely rest is parts that one
node loads early for a read that another node then refuses.

## Large writes

Writes that each held part of two disks waited for each other, and random pauses did not end that. Reserving
room before every write would cost the main job a round trip for each member. So a write first just sends, and
gets all its room on a member or none. Only after a refusal does it queue, at one member after another.

Counting only the cells was not enough. In the simulator the journal's padding filled the part kept for small
writes, so the room now allows for what the journal really takes.

## Huge reads

Eight reads of a million small chunks took 54 s, against 2.4 s for a tenth of that. Two fifths of a node's time
went into choosing a victim for each chunk once the cache was full. Such scans now pass a full cache by, and take
6.0 s and 2.1 s.

## A user with one thread

Beside 64 threads, one thread got 31% of the archive, 22% of a capped link and 7% of the disks. It was first in every
queue, but had only four loads under way. A model of three nodes and one archive, which is now a unit test, gave these
shares of the archive's rate. The last column is an archive that is five times as fast, with chunks of 128 KiB, where
one thread alone can use only 11%.

| For the user who is ahead | Many threads : one | The same, where latency is the limit |
| --- | --- | --- |
| Its part of the window, which does not grow meanwhile | 63 : 34 | 93 : 7 |
| Also pauses, for up to 80% of the time | 51 : 43 | 58 : 8, and 15 : 4 if the latency varies |
| Pauses while the other's reads take 1.5 times the least | 57 : 40 | 73 : 7 |
| The same with 1.2 times, which was chosen | 51 : 43 | 60 : 8, and 63 : 3 if the latency varies |

With eight nodes the model still gives 78 : 22, since no node sees the archive without a queue. On a real cluster the
pauses first went to spare copies of the lowest priority, so a pause now holds lower priorities too.

The model also showed a fault that no benchmark had. With a latency between 20 and 80 ms, a third of all reads seemed
late, and the window stayed shut at 12% of the archive's rate. The mean of such noise is 1.5 times the mean change from
one read to the next, and that is now tolerated.

On a link, a lone sender was out of the queue while it wrote, and got one slice in three. Its turn now waits for it.

## More readers than the nodes can serve

At 3,072 readers of `forecast` on 32 cores, jobs stalled 87% and the nodes loaded ten times Belady's bound. The suspect
was the queue for reply memory. But the profile showed all node threads and all client threads saturated, and a smaller
copy of the run sent twice the bytes that it read. There were four causes.

| Cause | Change |
| --- | --- |
| Slow fetches made every reader fetch further ahead, until slices outlived their leases and were asked for twice. | The lead is bounded, and a reader rests after a guess that was of no use. |
| A saturated node took its own lag for a queue at the archive. It shut the window, and cold reads waited 15 s. | The node measures its lag, and tolerates it. |
| Each guess and each report cost a system call and a wake-up, and each small copy ran on the node's thread. | A thread's guesses leave on common beats, and small copies go to other threads in batches. |
| The driver gave all its jobs one budget for read-ahead, and took ready cells through an I/O thread. | Each job has its budget, and takes ready cells as a blocking read does. |

One wrong guess was to work out the throughput from the stall share. Jobs start on a schedule, so a backlog of them
builds up, and the stall share climbs steeply while the throughput stays level.

What is left is a flat profile, mostly of cache misses. A read takes three requests and three reports, and about 0.4 ms
of the eight node threads. Serving 3,072 readers needs half of that. The next design to try is one guess for several
steps of a sweep, which divides the messages but wastes more at a sweep's end.
