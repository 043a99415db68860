# A credit that fills the link

## The problem

On 64 machines the first real step took 80 to 85 s, where bare TCP took 7 to 17, and the nodes were half idle. There were three causes.

1. [A node's credit](write-grants.md) grew only while whole messages arrived within 20 ms of the round trip. So it took a stalled host for a full link, and stayed at 4 MiB.
2. The kernel widens a receive window only for a reader that empties it within a round trip. On one busy node, 708 sockets still had their first 128 KiB, and
   the senders that were sampled waited for the window for 22 to 98% of their time. A message took dozens of round trips.
3. Processes took turns at a node. So a rank's second message waited for every other rank's first, even of the next step, and a slow machine that asked late began late.

The limit is bare TCP with the same bytes, since the network of those machines is a tunnel that costs more than the store does.

## The design

| Choice | Why |
| --- | --- |
| The credit goes by how long a message's head takes. It shrinks if six in a row are over 10 ms late. | A queue on the link holds up all heads, and a stalled sender only some. |
| A node whose own timers are late shrinks it only after 32, and tolerates half of what they vary by. | Its stalls hold up all heads too. Without this, a node whose host stole 60% stayed at 4 to 13 MiB for much of a step. |
| It also shrinks if messages take three times as long a byte as at their best. | A link with small buffers shows no queue. |
| It is at most 64 MiB, and half of the memory for inbound cells. A burst begins with half of what the last one had. | A starved node has few arrivals to learn from in a step's first seconds. |
| A busy loop asks for a window of 1 MiB, by way of `SO_RCVLOWAT`. | `SO_RCVBUF` would end the kernel's own tuning, and is capped far lower. |
| A user's machines take turns, and each one's messages keep their order. | The slowest has grants from the start, and its older step goes first. |
| A queued writer asks again after 7.5 s, and not after 2. | A node was asked up to 800 times a second. A node that only this writer cannot reach is now reported that much later. |
| A piece is packed once for three copies. | It was packed twice. |

## Results

**On 64 machines** of 2 cores, 3,000 ranks wrote 23 GB with three copies, beside 1,500 jobs. Each row is one run, and hosts stole up to 65%. The last row has the round's other changes too. [The full account](real-step-0.8.0.md) says where the time goes.

| | Steps, s | Bare TCP's last machine, s | Jobs' median and 99th centile on the median machine, ms |
| --- | --- | --- | --- |
| 0.7.0 | 79.9, 33.4, 26.5 | Not run | 3.0, 85 |
| The first trial, with the wider window (fb786853) | 29.8, 25.9 | 11.4, 7.3 | 4.5, 299 |
| This design, with 90 s between steps | 29.3, 16.6, 13.8 | 7.8, 7.4 | 4.4, 139 |

On an eighth of that, the first trial without the window took 7.9 s for a second step, against 11.3 before and 10.4 with a fixed 32 MiB. The jobs' 99th centile was 135 ms, against 66 and 700.

**On one machine,** 384 ranks wrote 0.96 GB to 8 nodes through capped links whose packets stall. It had eight cores, on a host with a load of 80 to 185, and the runs were in turn. No cell was wrong.

| | Step, s | Readers' median, ms | Their 99th centile, s |
| --- | --- | --- | --- |
| Bare TCP | 6.2, 6.7 | 34, 33 | 0.3, 0.4 |
| 0.7.0 | 22.2, 21.7, 42.2 | 51, 42, 692 | 1.4, 0.9, 2.3 |
| This design | 11.3, 9.4, 11.7 | 385, 247, 607 | 2.0, 1.6, 4.7 |
| As a collective write | 11.2 | 336 | 2.4 |
| Two steps, 5 s apart, each from when it was due | 13.7, 11.9 | 373 | 1.9 |
| Calm links of 400 Mbit/s: 0.7.0 | 10.2, 16.0 | 21, 88 | 1.2, 2.0 |
| The same: this design | 10.5, 10.2 | 448, 224 | 2.5, 3.5 |

**On an idle machine of 32 cores,** 0.7.0 and the finished code (c2bc28ad) ran in turn, three times. No call failed, and no cell was wrong. A star marks a run whose host was disturbed.

| | 0.7.0 | 0.8.0 |
| --- | --- | --- |
| Stalling machines, whose links need 5.9 s: step, s | 18.1, 25.6, 36.2* | 9.3, 10.6*, 9.8 |
| Readers' median; 99th centile, ms | 16; 204, 20; 194, 55; 875* | 17; 178, 43; 859*, 39; 194 |
| Calm links of 400 Mbit/s, which need 5.2 s: step, s | 8.6, 8.6, 10.4* | 5.9, 6.3*, 6.0 |
| Readers' median; 99th centile, ms | 10; 110, 14; 172, 14; 130* | 92; 212, 122; 559*, 95; 221 |
| The scorecard's `main`, seeds 9101 to 9103: stall, % | 0.123, 0.100, 0.114* | 0.102, 0.120*, 0.114 |
| Its step, ms | 85, 67, 69* | 63, 71*, 69 |
| Its busy cores | 2.8, 2.3, 2.7* | 2.2, 2.5*, 2.4 |

So **the rule for calm nodes does not keep the queue short.** On calm, full links readers wait seven to nine times as long as in 0.7.0, for a step that is about a third shorter.

The changes were not timed one by one, except as above. In the simulator, turns by machine alone cut a step with one slow machine from 4.06 s to 3.66, where the links need 3.

## What else was tried

The rules were compared in a queueing model of one link. Its figures are a step's time over the link's, and the median wait in the link's queue.

| The credit shrinks if | Calm, with some slow senders | Senders stall | The node stalls for 60% |
| --- | --- | --- | --- |
| A whole message is 20 ms late, as in 0.7.0 | 1.08, 22 ms | 4.7, 0 ms | 4.3, 0 ms |
| Four heads are 20 ms late | 1.03, 31 ms | 1.4, 8 ms | 2.4, 14 ms |
| That, or messages have slowed twofold | 1.03, 31 ms | 1.5, 6 ms | 2.5, 13 ms |
| Eight heads are later than half of what they vary by (09412b56) | 1.03, 39 ms | 1.3, 20 ms | 1.9, 25 ms |
| Six are later than the usual jump between two | 1.04, 36 ms | 1.2, 27 ms | 2.5, 12 ms |
| 32 are later than half of what they vary by (6c67ab0f) | 1.02, 64 ms | 1.2, 33 ms | 1.5, 59 ms |

No rule wins everywhere, so a node now chooses by whether it stalls itself.

**A wrong guess.** The short queues of 0.7.0 were put down to its credit. They came from the narrow windows too: with 4 MiB of credit and wide windows, readers' median on calm links rose from 21 ms to 81.

## What stands in the way

- **Reads do not pass writes.** On a link with one queue they cannot, so the only remedy is a short queue. The aim was readers at most 1.5 times slower than in 0.7.0. On 64 machines that is nearly met.
  On capped links their median was up to 20 times as long. On an idle host it is still seven to nine times.
- **The aim of 1.3 times bare TCP on one machine is missed,** at 1.4 to 1.8.
- **The slowest nodes are out of processor.** They were 6% idle in a step. One spent 0.5 of its 0.7 usable cores on the jobs' reads, even between steps. A first step also costs each node 950 handshakes.
- **Write-back does not yield to a step.** That would break what `checkpoint_interval` promises, and slow a flush. It was not built.
- **An older step goes first only within each machine.** A machine that has finished it takes turns with those that have not.
