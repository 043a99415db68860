# Where the unforeseen waits went: dropped loads, a misled gauge, jumps and envelopes

**Problem.** Five of six workloads that had been held back stalled over 0.8%, and `mosaic` and `training` stalled
more than with 0.1.0. The policy simulator showed neither regression. So each read's wait on a running cluster was
sorted by its place in the job and by the tier that answered it.

Shares of the jobs' time in percent, at 4a3a05f, seed 11, with the whole cluster on one 8-core machine. A blank
is under 3% of the wait.

| | `composites` | `floats` | `mosaic` | `viewers` | `lagged` | `training` |
| --- | --- | --- | --- | --- | --- | --- |
| First reads, from the archive | 0.20 | | 0.11 | 0.06 | 0.39 | |
| Reads 2 to 4, from the archive | | 0.26 | 0.40 | | 0.66 | 0.20 |
| Later reads from the archive | 1.19 | 3.36 | 1.58 | 0.19 | | 3.59 |
| Later reads from a disk | | 0.82 | | | | 0.27 |
| Later reads from a node's memory | | 0.17 | 0.60 | 0.16 | | 0.40 |
| All | 1.46 | 4.72 | 2.77 | 0.47 | 1.09 | 4.51 |

The archive was most of it, although it was idle for a quarter of the time or more.

## Two bugs that only a cluster has

- **Loads for pools were dropped.** They had no reader, so they ran at the lowest priority. Any ordinary reader's
  prefetch then outranked them, and they failed whenever the archive's window was full. Nobody asked again. Mending
  that alone took `mosaic` from 2.77 to 1.65% and `training` from 4.51 to 2.50%.
- **One quick read made the archive seem saturated for good.** A read that continues another in the same file may
  skip the latency. One of 10 ms among hundreds of 22 ms set the least latency, and that node stopped fetching
  ahead. `mosaic` then ranged from 1.4 to 2.9% on one seed. The first mend looked for an earlier read that had
  *ended*, and changed nothing: the kernel splits a read, and its last piece may be served first.

## Options

Stall share in percent in the policy simulator, means of two or three seeds.

| Option | Result |
| --- | --- |
| A learned chance for each distance from a surprise, in place of a fixed rule for dask | `floats` 3.29 to 1.84, `training` 1.65 to 1.14, `composites` 1.26 to 1.11. Kept. |
| Copies down to a chance of 1 in 32, 128 or 512 | `composites` 1.22, 1.01, 0.75, and `cold` fetches 2.1, 2.3, 3.2 GiB. The choice is 1 in 256. |
| A belief in every distance before any has been counted | `stations` 2.65 against 3.20, but random readers caused 430 copies in 2,000 reads. Dropped. |
| One proportional controller for all spare copies, in place of two with fixed steps | `composites` 1.01 to 0.90, and to 0.44 with the lower chance. The cautious one had sat at its floor. Kept. |
| Quicker recovery of that controller at every chunk size | `batches` 1.40 to 0.65, but `budgets`, with chunks of 2 MiB, 0.55 to 0.83. |
| A floor of 256 KiB under way instead | `batches` 0.68, and `budgets` unchanged. Kept. |
| Eight times the credit for filling the whole array | `lagged` 0.67 to 0.61, and `cold` fetches 1.6 times as much. Dropped. |
| Stricter odds for readers who never think, by the mean delay | `skims` on 64 nodes from 1.13 to 1.07 times the wait with prefetch off, but long hurried sweeps on a noisy archive wait over three times as long. Dropped. |

## Envelopes

A box that drifts was prefetched on the nodes, but never matched a client's guess to the cell, so every read made a
round trip. Now the guess spans the recent moves, and the read is copied out under the same lease. A slice that is
still on its way, or has no lease, is ignored: refreshing it could fail for cells that nobody asked for.

With a margin of a quarter of the moves' spread, 45% of `particles` was already there. Each miss cost about four
more while the handle regained trust. A margin of up to a fifth of the box made it about 90%. The price is bytes:
`eddies` sends a third of them in vain.

## What the second set of six showed

Six new workloads were written before they were first run. Four met the target at once. `latecomers` stalled 3.2%
against 1.7% with 0.1.0, because every owner took sweeps for a crowd and sent them to helpers. `batches` stalled 1.7%
against 1.3%, for want of the floor above. So those two are no longer held back. `seasons` and `budgets` were
also in the simulator's runs that chose that floor.

## The floor

A read that nothing foretells costs a round trip even from memory. After a pause that is 0.5 to 0.9 ms for 128 KiB,
against 0.4 ms back to back, and 1.6 to 2.7 ms for a strided 512 KiB. No one part of it stands out in a profile.
Divided by the time of thought, that alone is 0.55 to 0.9% for `training`, 0.55 to 0.75% for `floats` and 0.5 to 0.85%
for `mosaic`. Their pools also start on cold steps. They cannot reach 0.8% unless they declare their reads.

## Left alone

- With etcd on the same disk as everything else, many runs had a pause of 0.3 to 1 s in which the members'
  leases ran out and every read waited. It adds up to 2.5 points to a run of 30 s. One run of 0.1.0 paused too. With
  `sync` after the array was loaded, none of six did.
- Connecting to all of 64 nodes when an array is opened would take handshakes out of timed first reads, but only by
  making the open slower by more than that.
