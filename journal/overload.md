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
