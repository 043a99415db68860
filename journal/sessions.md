# One session with a node, and slices in batches

## The problem

In 0.2.0 every slice was negotiated by itself: a guess, a lease, its renewals and a notice, for each of about four
owners. That was 9 messages a read, and 25 for a job that thinks for 5 s. The profile was flat, so only fewer
messages could help. A lease also needed proof that the cells were written, which for archived, unpublished cells
was a scan for the fill value. Any land defeated it: in `suites/read_cost.py`, no read of 1,857 was already there.

## What was chosen

A client has one session with each member. A guess brings several slices, releases earlier ones, carries the hint
and renews the one lease, so in a brisk sweep it is the only message.

These were weighed on paper and not built, so none has a measurement:

- **Push.** A subscription would save the request of each batch. But a lease has to count from a time at which the
  client sent something, so the client must send once in each lease anyway, and that message may as well be the
  request. Pulling also keeps one read path, with its retries, holders and hedging.
- **Immutable published steps.** Its nearest kin, Seal, lost in [the earlier comparison](read-ahead.md), and it leaves
  unpublished data with a round trip.
- **Leases as long as the job's pause.** A stopped reader or a dead member would hold an overwrite up for a minute.

## Slow jobs

With a lease of half a second and a pause of 60 s give or take 18, a read can be already there or cost five
messages, but not both. The fetch is therefore put off to the last lease before the latest likely read, as far as
the waits of earlier reads stay under 0.05% of the job's time. Such a read fetches for itself, at the same four
messages. In the simulator, with four owners and 100 reads (25 at 60 s), before the second clock shortened leases:

| Think time | Jitter | Messages a read | Already there |
| --- | --- | --- | --- |
| 10 ms | 30% | 0.8 | 99% |
| 0.1 s | 30% | 2.0 | 99% |
| 0.3 s | 30% | 4.1 | 99% |
| 1 s | 30% | 4.2 | 71% |
| 8 s | 30% | 4.4 | 13% |
| 60 s | 30% | 5.1, of which 1.1 opens the sessions | 0% |
| 8 s | 0.1% | 4.2 | 98% |
| 60 s | 0.1% | 4.6 | 92% |

## A pause that stops the client's clock

Looking in the socket was not enough. A member forgot a lease that had run out and sent no recall, so holds now
outlast their lease. An I/O thread may have taken the recall out of the socket without acting on it, so reads are
counted from before they begin. And a client could be paused between its first lease and its standing call, so no
lease is granted until that call has arrived. A connection that also carried cells would seldom be quiet, so the
call has one of its own.

## Wrong guesses

- Depth first grew as the square root of the right guesses for slices of any size, and a guess that one node refused
  was thrown away whole. On overloaded machines with reads of 2 MiB, 45% of the guessed bytes were in vain. Now only
  slices that travel together earn depth quickly, a stalled reader gets no deeper, and the part that came is kept.
- The lease was taken to last 0.6 s. After the member's own lease has aged and the second clock has taken its share,
  it is nearer 0.45 s, so the schedule goes by the leases that it has lately been given.

## What it costs, and what remains

`suites/read_cost.py` replays `forecast`'s sweeps at the `small` size, with TLS, land and a process for each job. These
are three runs each, in turn, of 100 jobs on published steps, on a machine that was heavily loaded with other work.

| For each read | 0.2.0 | Sessions |
| --- | --- | --- |
| Messages | 8.1, 8.1, 8.1 | 1.7, 1.7, 1.6 |
| Clients' processor time, ms | 1.83, 1.65, 1.68 | 1.02, 1.02, 0.90 |
| Nodes', less their idle use | 1.89, 1.82, 1.62 | 0.53, 0.70, 1.08 |
| Nodes' idle use | 0.74, 0.46, 0.69 | 1.82, 1.70, 0.84 |
| Bytes fetched ahead over bytes read | 1.00 | 1.08 |

The idle use was measured just after the preload, when the new nodes were still busy, so the third row flatters them.
With the idle use left in, a read costs 0.71 to 0.87 of what it did. A read that is already there takes 15 to 20 µs
longer, presumably for its look at the sockets.

On a quiet machine of 32 cores, a job's first read took 1.9 ms on 8 nodes and on 64. Opening its array took 22 and
55 ms, and the 64 handshakes more than doubled the processor time of a job of 45 reads.

Many readers on one machine remain unsolved. With 4,096 readers, `upwell bench` served about 13,500 reads a second
at a stall of 94%, in one run. The eight nodes' loops were saturated. They loaded 12 times the bytes that Belady's
rule needs, and 70% of what they prefetched left memory unread, although the working set is half of memory. So the
next step is in the nodes' prefetch under overload, or more loops, and not in the messages. With 8,192 readers the
run did not end in four minutes.

## The main job before the last round

At `95245ff`, with seeds 601 to 603 in turn, jobs stalled 0.099, 0.102 and 0.085% at `real`, against 0.397, 0.407 and 0.364% with
0.2.0 and 1.15, 1.23 and 1.18% with the peer. Steps took 162, 169 and 148 ms, against 142, 127 and 134. At `small` they stalled 0.133,
0.138 and 0.147%. So the work on [many readers](many-readers.md) did not lower the stall of this job.
