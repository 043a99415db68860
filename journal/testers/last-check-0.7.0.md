# The last check of 0.7.0

The tester was a model that wrote none of the code. It worked on one machine that others kept busy, at loads of up to 150 on 32 cores.
No recorded call lost an acknowledged write, or returned stale or torn cells. Reading found one wrong answer, which is fixed. The other finds are refusals and stalls, and one missing hold.

## The promises

These come from the brief and from the manual as it stood that day.

| Promise | Where | How it was checked |
| --- | --- | --- |
| An acknowledged write survives any one failure, and any two with three copies. That includes empty and old disks, and a power cut everywhere. | Brief, README 1, operations | The record, and a last read of everything from the archive |
| A write, a transaction, a collective write and a commit of tickets are all or nothing. Overlapping ones take one order. | Brief, README 2, ranks | The record |
| A read sees every earlier acknowledged write, also if its cells were fetched ahead or kept. | Brief, README 3, fast reads | The record, with overwrites aimed at such cells |
| Tiers and prefetch change no result, and drop no last copy. | Brief, README 4 | The record, with small memories, evictions and damage |
| A fault delays or fails a call, but never makes its answer wrong. | Brief, README 5 | The record |
| A call that raises has changed nothing, unless it says `OutcomeUnknown`. That write lands within the window or never. | Python | The record, once with a timeout of 3 s |
| No call fails in a failure that the copies outlast, a restart, a drain, a growth or an upgrade. | Operations, upgrading | The record |
| A group's wait and `latest` give only steps that every variable has. Every handle sees a new shape at once. | Forecasts, Python | The record |
| `retain_cycles` deletes only the older cycles. A revert brings a moment back, and a snapshot never changes. | Forecasts, history | The record, and NumPy |
| Growth changes no cell, and clients of 0.6.0 can still read. | Operations | The record, and NumPy |
| A backup and a standby each hold one moment, with all that preceded the command. The first site cannot harm a standby that was taken over. | Operations, standby | The record, and NumPy |
| A recovery restores one moment, and deletes nothing. Going back to the first site loses nothing. | Recovery, standby | NumPy, and one script |
| Tickets outlast joins, a failure and a drain. High writers do not wait behind lower ones. | Ranks, fast reads | Scripts |
| Prefetch does not thrash, and a hot step is spread. | Brief | Not checked. [Performance](../../docs/performance.md) has the figures. |
| Rights, quotas, labels, files, mirrors, views, the web server, and C and Fortran | Their pages | Not checked, but for the scripts below |

## The method

The checker grew from that of [earlier rounds](round-0.7.0.md), and is on the branch `promises-checker`. Three to seven machines each have their own address, disk and clock, in namespaces. All programs are unchanged, and use TLS.
Forty client processes log each call with its times. Every cell holds its place and the id of its write, so a judge can tell what each read saw. The judge is sound, but not complete.

Clients sweep, repeat reads, follow new steps, wait for groups, revert, back up and restore. They write alone, by tickets, as ranks and under MPI, each at a random priority, and spoil their buffers once a call has returned.
Each run ends with a take-over, either after `close` or while the first site goes on. The second site must show one moment, and then takes writes and a kill of its own.

No wrong cell is excused. A failed call is a violation wherever the manual says that none fails. It is allowed in faults beyond that, on a machine that has itself failed, and for `standby --wait` once the standby is away or taken.
At `b89e74d1` it was also allowed when a client of 0.6.0 wrote steps that a growth had spread, as the manual says by now. None was refused there.

| Commit | Run | Calls | Faults | Failed calls | Wrong cells | Needless failures |
| --- | --- | --- | --- | --- | --- | --- |
| `a765bce7` | Two copies | 281,814 | 27 | 10 | 0 | 0 |
| | Three copies | 209,126 | 19 | 31 | 0 | 0 |
| | Growth from 3 nodes to 9, and from 8 shards to 32, and drains. Two runs. | 438,339 | 34 | 20 | 0 | 0 |
| | Growth with three copies | 197,321 | 14 | 18 | 0 | 1 |
| | An upgrade from 0.6.0, with a step back and then a growth. Two runs, with 66,693 calls by its clients. | 389,140 | 38 | 6 | 0 | 6 |
| | Overlapping faults, damage and full disks, with a timeout of 3 s | 257,693 | 24 | 244 | 0 | Not judged |
| `2ba951c7` | Three copies | 186,383 | 19 | 18 | 0 | 0 |
| | Faults of etcd | 209,581 | 13 | 34 | 0 | 0 |
| `b89e74d1` | Two copies | 304,051 | 27 | 10 | 0 | 5 |
| | Three copies | 224,614 | 19 | 29 | 0 | 5 |
| | Growth and drains | 292,855 | 17 | 7 | 0 | 3 |
| | The upgrade, with 40,206 calls by clients of 0.6.0 | 247,739 | 19 | 0 | 0 | 0 |

**So three of the four runs on the last commit fail the check.** All of their 13 needless failures are of `standby --wait`, as is the one in the growth with three copies. The six in the upgrades are refusals of an old client's small writes.
Both are among the finds below.

Faults include the planned changes and the take-over. In each run, 11,000 to 38,000 repeated reads took kept cells. The first three runs were judged again from their records, after a slip in the checker's planting had stopped it.

**Planted violations.** Each run spoils its own record in 16 ways, and the judge caught all of them every time. They are an old cell in a sweep, a crowd, kept cells and the last read; kept cells that outlive a revert; a wait that returns early;
a lost step; a hole before a later write; a step missing after the take-over; one flipped bit; a rank's tile missing; ranks that disagree; a refused write seen; a read from the future; two orders; and a write after its window.
Nothing was planted in the programs themselves, nor for the smaller checks below. Those ran at `a765bce7`, and the first once more at `b89e74d1`.

| Smaller check | Size | Wrong |
| --- | --- | --- |
| Random arrays against NumPy while the cluster grows and shrinks, with reverts, snapshots, layouts and backups. Then a recovery under old handles, or a take-over and the way back. | 11,177 comparisons in three runs. An earlier run failed by three mistakes in its own model. | 0 |
| Handles that keep cells against one that does not, after 20 kinds of change in random order | 8,888 reads, of which 4,137 asked no node, and 803 waits | 0 |
| Chunks of 0.5 to 13 MiB, whose buffers the nodes reuse | 832 writes, 1,474 reads, 12 kills and stops | 0 |
| A high writer beside four lower ones and a slow archive, while the committer dies and returns | 86 writes, the longest 0.1 s. One low write waited 107 s. | 0 |

## Finds

Each showed at least twice on real processes, and went away with its trigger left out.

| Find | Cause | At `b89e74d1` |
| --- | --- | --- |
| Threads read into one scratch buffer. Later reads of that handle give other steps' cells. | Kept cells were copied from the caller's buffer. | Fixed. Its script passes. |
| After a take-over, a running program cannot connect again while the first site is silent. | It waited for the silent nodes, and so dropped the second site's answer. | Fixed. Its script passes. |
| A recovery stores no hold for a later shard. | It stopped looking at the first doubling that had no object. | Fixed. Its script passes. |
| A ticket of low priority is refused after one node's failure. | The stand-in's larger share was judged again. | Fixed. Its script passes. |
| A ticket is refused after two drains in turn, as in 0.6.0. | A drain moves only committed pieces. | Open. The manual now promises only one drain. |
| In a grown cluster, small writes of 0.6.0 are refused while a node restarts, and its appends and reverts always are. | It turns to the old shards once a combiner has failed, and combines no edit. | Open. The manual now says that they may be refused. |
| `standby --wait` fails 5 s after one node has died, though the copy goes on. | A round's failure stands until the next round has ended. | **Open.** It went on failing for up to 50 s after the cluster was whole. |
| A backup beside busy writers of low priority copies 74 MB in 523 s. 0.6.0 copied 524 MB in 235 s, given a longer timeout. | A copy rests 19 times as long as it reads, whoever is waiting. | [Fixed](../standby.md) after this check, and tested in the simulator only. The script was not run again. |

## The scripts for 0.6.0's bugs

All 32 ran at `a765bce7`, and 28 exited with 0. Those 28 did so again at `b89e74d1`. The other four, and their copies, were not run again.

| Script | Why it did not pass |
| --- | --- |
| `scale/etcd_stall_stops_reads` | The fault is still there, and is a known issue. Reads waited 5 s in a stall of 10 s. |
| `centre/backup_fails_while_writers_fill_the_archive` | The backup no longer fails, but had not ended after 500 s. See the last find. |
| `core/own_etcd_with_one_old_disk_drops_writes` | A new cluster rightly refuses such an etcd. A copy founds it with 0.6.0 and upgrades it, and then takes the same steps. That passes: `recover` gives back the last acknowledged write. |
| `scale/rename_stalls_the_cluster` | A rename of 100,000 arrays is rightly refused. A copy renames them in the largest parts allowed, with the same limit of 2 s for each. That passes, with 0.79 s at most and no node expelled. |

## Changed fault tests

The tester read these changes by others, and did not run them.

| Change | Verdict |
| --- | --- |
| The simulated archive lets objects under `counts/` change. | Sound. They are a cache, and every run now compares `usage` with a walk of the archive. |
| In runs with quotas, a write may be refused with `QuotaExceeded`, and the last write comes after the calm. | As strict about cells, but **looser** about refusals: the witness does not ask whether a quota was set or reached. |
| `/metrics` may have series by name. | As strict. |
| A growth is measured once every node has shards. The run to 256 nodes has half the chunks. | As strict, with the same limit of 1.15. |
| `GrowthTo40` expects under 256 shards at the end, where `GrowthTo20` expected 64. | **Looser** than it need be, since the rule gives exactly 128. |
| `GrowthUndone` replaces a count of holds. | Stricter. |
| Calls of etcd are held by a preloaded library, and no longer by a false `etcdctl`. | As strict, except that the watcher's thread is no longer held. |

## Not tried

- S3, separate machines, racks, clusters of over 11 nodes, and default sizes of memory and disk in the recorded runs.
- A take-over by the steps for many machines under load. The recorded ones used `upwell up`.
- A recovery or a take-over amid an upgrade, an upgrade with three copies, and the replacement of etcd's members by standing machines.
- Quotas under faults, named users, attached files, and clients in C or Fortran.
