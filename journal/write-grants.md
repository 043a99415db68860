# Writes that do not collapse

## The problem

With no fault, the real step failed calls in 0.3.0 ([the runs](write-path.md#ranks-fail-at-this-size)). Hundreds of ranks sent into
each link at once. Its queue delayed probes, writers took that for a fault, and they sent their cells again by a detour that ended at the
same node. The roofline is the nodes' links, with two compressed copies, and a queue that is only as long as it takes to keep them busy.

## The design

**The receiver grants.** Before each message of a write of over 256 KiB, the client asks, on the connection that the cells will take. The
node keeps a fair queue and 4 MiB of credit. That grows, up to 64 MiB, while messages arrive within 20 ms of the shortest round trip.
[A later rule](credit-that-fills-the-link.md) has replaced that one.

| Choice | Why |
| --- | --- |
| A method of its own, and not part of `rpc` | "Queued" is then an ordinary answer, and a node of 0.3.0 refuses it harmlessly. A write keeps an eighth of its bytes under way to such nodes. |
| A grant lapses after 1 s, or once others have delivered the credit twice | With the time alone, a few starved ranks would hold all the credit for a second each. |
| It does not lapse while its message waits for memory | The disk is then the limit, and more grants would only fill the sockets. |
| Cells are packed after the grant | Otherwise all of a machine's ranks compress at the same moment, beside the jobs. This was reasoned, not measured. |
| A combiner asks for no grants | Its writes hold the memory for which granted messages may wait, which would close a circle. |

**No detours.** A writer reports a silent member and follows the map. A node that a large share of its clients cannot reach is taken out, so
the old scenarios still pass. The price is that one client of many that is cut off from one node now fails to write there. The owner no longer
forwards a lone writer's second copy either, so a writer that its own link limits sends twice the bytes. That case was not timed.

**Each piece is compressed once** for both copies, within 32 MiB for each write.

| | 0.3.0 | Now |
| --- | --- | --- |
| Ways for cells | 5 | 2: straight, or combined. Nodes still forward for clients of 0.3.0. |
| Ways for a commit | 5 | 3: inside a combined change, by a member, or to the committer. A collective one takes the same. |
| Detectors | Probes in staging, combining and committing, the forwarder's silence, a node's crowd, a process's threads | One report of silence |
| Timers on lateness that cause a resend | 4: three probes and the forwarder | 1: a combiner that cannot stage sends its writers on alone |

## Measurements

All are single runs on one shared machine of 32 cores. The changes were not measured one by one.

| `step/plain`, whose links need 2.69 s | Step, s | Over two copies | Jobs' p99, s |
| --- | --- | --- | --- |
| 0.3.0, twice | 3.4, 3.7 | 1.11, 1.12 | 0.42, 0.41 |
| Grants | 3.1 | 1.09 | 0.05 |
| The same as a collective write | 3.4 | 1.10 | 0.06 |
| In turn on a busy machine: 0.3.0 | 6.2 | 1.14 | 0.77 |
| And grants | 4.9 | 1.10 | 0.10 |
| Grants, just after the load average had been over 300 | 65 | 1.17 | 18 |

No call failed in any of them. One node's part of the real step, behind a link that needs 9.6 s and with half a core, took 14.4, 11.0 and 10.5 s, and the
node received 1.06 times its share. Its processor was the limit in the first step. Beside other benchmarks that took 28.8, 14.4 and 10.9 s. In 0.3.0 it
took 32 to 52 s, and 300 writes failed.

A lone writer of 128 MiB to three local nodes took 150 to 210 ms, against 185 to 187. It used 1.2 to 1.3 ns of processor time a byte, against 1.3 to 1.9.
The nodes used 3.0 to 3.6 for both copies, against 3.2 to 3.7, which is within the noise: their work on a byte is unchanged. Writes of 4 KB to 1 MB take as long as they did.

**A wrong guess.** Sending every commit on the bulk connection saved a handshake, but a write that staged again then had its repeats wait behind its own
cells, until the log had forgotten. Only the first try goes that way.

## An array's first growth

It waited for the leases of a crashed member, because members answered `a[-1]` by their lease for any array that had never grown. A barrier for all such reads would
cost 2.3 ms instead of 60 µs. So a member now takes barriers for the first four, and then has the log lease the array's length. Only such an array's first growth still
waits, and so does that of an array that an earlier release created.
