# A second clock for a member's lease

This applies only where leases are turned on. [They are off by default](bugs/paused-clock-stale-read.md), because of what is left at the end.

## The problem

A hypervisor may stop a guest's clocks while it is paused. A node then wakes with a lease that seems valid,
though the cluster has expelled it and gone on. With a library that hid a stop from `CLOCK_BOOTTIME`, 0.2.0
gave cells from before an acknowledged write in 4 of 7 runs.

0.3.0 checked the lease by the reader's clock or a peer's. That is sound only if the other party was not paused
too, and it judged that by addresses. One pause was enough in four ways: a reader in a container, a node on its machine's
second address, cells held before a second machine joined, and a peer on the node's own machine. It was dear as well. A
reader's reading of one node's clock lasted 3 s, so on 64 machines the nodes asked each other 429,000 times for 466,000
requests. A reader on a node's machine got no lease from it.

## The roofline

A read that is not held needs one message from a machine that was awake, sent after the read began. If the read asks two
machines, it has that already. Held cells need somebody awake who can recall them. So the floor is no trip between nodes, no added
round trip, and one small message for a read that asks one machine.

## The options

| Option | Verdict |
| --- | --- |
| A barrier for each read | A busy committer would set every reader's pace. |
| Trust the reader's clock if its boot id differs | Not built. Clones of a running VM share a boot id, and all of their reads would be slow. A sandbox with a kernel of its own passes for another machine. Local jobs would need the other member's cold memory. |
| A far smaller bound on drift | Not built. It narrows an assumption, and the first visit to each node still costs a trip. |
| One reading for each reader's machine, kept by the node | Not built. 24 machines and 64 nodes would still ask 500 times a second. |
| **The word of a member on another machine, fetched by the reader** | Chosen, in `08f2956`. Of two members on different machines one was not paused, so nobody need know where the reader is. |

For held cells, the same member keeps an alarm, which it rings whenever the cluster may go on without somebody.
Nodes' machines are told apart by name and boot id together.

## What I got wrong

- I first asked the sentry beside every round of requests. A slow sweep of four tiles then took 6.2 to 7.7 messages a read,
  where the test allows 5. Putting each node's word in its answers brought that back under 5.
- I first let a cluster of one machine trust its own clock. But the fault tests stop one process's clock there, as a
  container's checkpoint does. Any other node is now the sentry, and since no network lies between, the alarm alone backs
  held cells. A calm sweep on one machine sends nothing more.
- A word first named the sentry's newest edit, which the node may not have applied a moment later. It now names only what
  the sentry's last barrier brought, and any expulsion.
- The simulator stopped catching `leave-before-lease-ends`, because a sentry outside the cut covers for the bug. It now also
  cuts a node off together with its reader's sentry.

## Lateness

A late peer used to get a second question and a barrier, and a late owner a barrier. Both now race with the lease's next
renewal, which comes anyway. A late sentry still costs one more small request to the node, and its replacement a connection, at
gaps that double up to 4 s.

## Measurements

Three machines were network namespaces of one host, with TLS. Twelve processes each read 120 KB at a time. The host's
load was between 30 and 600 on 32 cores, so trust the counts and not the times. Separate machines have not been measured.

| | 0.3.0 | Now |
| --- | --- | --- |
| Trips between nodes, of 91 requests from jobs that read every 3.5 s | 76 | 1 |
| The same, of about 430 requests of sweeps | 78 to 137 | 0 to 2 |
| Small requests to sentries in those two cases | 0 | 157; about 430 |
| Requests of the sweeps, if the jobs run on a node's machine | 1,440 | 430 |
| Their mean wait in three runs, µs | 609, 1,400, 1,601 | 103, 136, 111 |
| That of jobs elsewhere | 70, 125, 172 | 78, 94, 155 |

Of 800 seeds, 678 reach a node's fast path; one in five has no leases.
The same seeds catch `ignore-lease-expiry` 29 times, `trust-own-clock` 9 times and `leave-before-lease-ends` 3 times.
The second needs readers to look at many cells as their machine wakes: with one look, 800 seeds missed it.

## What is left

- A paused reader that holds cells must have its recall or alarm by the time it wakes. If the hypervisor drops a paused guest's
  packets, those come only when TCP repeats them. No design that hands cells over without asking can mend that.
- A guess that asks one machine still sends one small message to its sentry. The alarm alone could back it, as on one
  machine, but a paused node and a reader that is silently cut from its sentry would then be enough for a stale read.
- Any member's expulsion ends all sessions in the cluster, and each reader checks its held slices once. An alarm could name the
  member instead, but a reader sees it without reading it.
- With only one of several machines up, and for clients of 0.3.0, no cells are held.

## Groups that were numbered anew

Of 100,300 fresh seeds on 8088684, one gave a stale read after a single pause (700922289). A client kept each word under its pause group's
number, and those numbers are places in a list, which shift when a node is drained. A paused node answered under the old map, the client got
the new map while it waited for its sentry, and the node's own word then seemed to be another group's.

Numbering a group by its least node would still shift when that node goes. So a client now keeps the node with each word, and compares
groups in one map. Readers' leases had the same flaw, and got the same change. The seed passes, and `sentries_test.cpp` has the case.
