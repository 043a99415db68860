# The independent check

The simulator runs the shipped logic, but was written by those who know the protocol, and has no real disk, etcd or
socket. So a second check, in `tests/faults`, judges real processes by what their clients sent and got back. Its rules
come from the promises and the manual. For 0.4.0 it was extended and run by a checker who wrote none of the code. The list
of promises and the labels on findings are model-labelled. The check of 0.3.0, with the planted bugs that it caught, is in
this file at `f9f6a65`.

## Promises, and what tests each

These are new in 0.4.0.

| Promise | Test |
| --- | --- |
| Leaving out land changes no cell | A third of the cells are NaN, in chunks of 128 KiB, and the coast moves from write to write. Boxes are strided, streamed and swept. |
| A result stays the caller's, though buffers are recycled | Views of results of up to 360 KiB are judged only after later reads, and are then overwritten |
| A guessed second read is fresh | A new handle reads once, and another client overwrites the step that it reads next |
| One pause of a machine gives no old cell | Three named machines of two nodes share a host. One stops with its clocks and with the readers, while writers go on. |
| `keep_bits` rounds every write | Writers add noise to the bits that must go |
| A step that gets another time never shows its old cells | A model withdraws steps and appends other times. Each cell names its time, and readers compare them in a snapshot. |
| Fortran and C keep the five promises | A Fortran program reads, writes and starts commits through the C interface, and its calls join the record |
| `open_archive` shows a stopped cluster as it was flushed | It reads every array, which counts as a read at that time |
| Each moment of a backup is one moment | Backups are added amid the faults. The seven that are kept are opened, and each group is judged as a snapshot. |
| A cluster upgrades from 0.3.0 one node at a time, and can go back until the last | Half of the clients are 0.3.0's, and faults meet the mixed cluster |
| No call hangs | One that outlives its timeout by 10 s dumps the Python stacks of its process |

Grants, hedged loads, the new write-back and joined packs have no test of their own. They lie under these runs, which have
writes of 15 MB, 8 to 32 MiB of memory for a node and a checkpoint every 5 s. How often each of them ran was not counted.

These were tested before, and again now.

| Promise | Test |
| --- | --- |
| An acknowledged write survives any one crash, pause or restart, and a loss of all power | Reads during the faults, and of everything at the end |
| A write is all or nothing, and overlapping writes have one order | Linearizability of boxes: 40 chunks, one chunk, 15 MB, strided, three arrays in a commit |
| One commit shows all prepared parts or none | The same, with faults between the parts and their commit |
| A read gives what was acknowledged before it, or newer; so does each block of a stream | The same |
| So does a read whose cells came early, in a stopped, forked or cut-off client too | Sweepers, streams and pollers on cells that rest long enough to be leased and are then overwritten or dropped |
| An overwrite waits only briefly for such a client | Timed while readers are stopped or cut off. See finding 4. |
| A reduction, or a read of scattered points, sees one fresh version | `min`, `max` and points count as reads of boxes |
| A read through a second layout is as fresh and whole as any other | Series under overwrites, with one layout kept and another added and removed in turn |
| Priorities change no answer | Each process draws `low`, `normal` or `high` |
| Once `user revoke` returns, that user is not served and cannot commit | Users hold a lease, a snapshot's handle and a prepared part when they are revoked, and also ask `upwell serve` |
| `recover` undoes no revocation | The 40 users revoked last try again after each restore |
| Stored weights are of the cells' version | One commit writes both, and the weights pick a cell that depends on the write |
| An attached array shows its source's cells or the writes on top, never fill | Linearizability of boxes, over a netCDF file and an appended Zarr store, which are also hidden for a while |
| An append of files is whole and fresh; a source that changes or goes gives the old cells, or `DataLoss` with its name | Datasets are attached, written, extended, spoiled, dropped and deleted under open handles |
| A served request is as fresh as a read, and one of OPeNDAP is atomic over its variables | Plain HTTP requests count as reads of boxes |
| A served chunk that is lost or dropped is an error, and an address shows one dataset for good | Requests at the edge of a drop, amid damage, and while one name passes from array to array |
| Tier moves, prefetch, compression and helper nodes change no answer | Evictions and flushes under load; three codecs; two crowds of 48 handles |
| A failover or a cut-off node may refuse, but never lies | Cuts that clients can cross |
| A node or etcd member with an empty, old or damaged disk catches up first | Those disks, under load |
| After any error but `OutcomeUnknown` nothing changed | Such a write's value may never be seen |
| `OutcomeUnknown` and a killed client leave all or nothing, once | Such a write may take effect at any one time after its start, or never |
| A snapshot is one version, and a named one lasts over restarts | All its reads count as one read, made while it was taken |
| Appends from many clients get their own steps, in order; `shape`, `latest` and `wait` are fresh; a published step is whole; `drop` frees those steps and no others | `step_check.py` |
| Open handles meet every acknowledged resize, drop and removal | `lives.py` |
| After `flush` the archive is enough | All node disks are deleted; then etcd's too, and `recover` runs |
| A backup has every earlier write and shows one moment, also if a later try fails | It is renewed throughout the faults, then restored, and each group is judged as a snapshot |
| Nodes neither believe nor change an archive that is not theirs | An older copy and another cluster's take its place while a node restarts; their files must not change |
| A drain outlives its command | The command is killed, and then the committer |
| The cluster recovers by itself | After each fault on one machine, it must be healthy and take appends within two minutes |
| Cells that came ahead in a batch are as fresh as any | Steady sweeps, lists of boxes, streams of lists and xarray's announced reads. In an **ambush**, another client overwrites one of a sweep's next steps, and the sweep reads on at once. Only those whose last read was already there are counted. |
| Any holder's answer is fresh | 48 readers of two chunks that are overwritten five times a second, in an array that is partitioned by time |
| A pause that stops the clock gives no old cell | A preloaded library hides the pause from a node, the committer or the readers. A node may also wake cut off from its peers. 48 clients with old maps then ask at once. |
| A collective write commits for all ranks or none, and they are told the same | Twelve ranks, of which one may be late or give up. They are enough for nodes to forward writes. |
| The same for an MPI job that hands over a part while its last is under way | Three processes under `mpirun`. Every 5 to 30 s one of them is killed, and a new job starts. |
| dask's blocks are as fresh as any other read | Each task counts as a read from when dask began it. Now and then another client overwrites a block that is about to be read. |
| `a[-1]`, `a[t:]` and a step that is about to be written are fresh | 28 readers of one point each, who never ask for the length, and so hear only from that point's node |
| A node that only seems to have crashed gives no old cell | Its connections are closed and new ones refused, as when a proxy dies, but its readers still reach it |
| Quarantine and quick failover change no answer | Crashes, a lossy node, and a machine that clients cannot reach |
| A Zarr store that grows stays readable, and `attach --append` follows it | xarray appends to it, often rewriting its last chunks, while others read and wait for steps |
| `restore` brings back a group as it was at the backup | Six groups are restored beside the live ones, and judged as snapshots |
| An archive that is swapped for a copy loses nothing | A directory changes places with its copy |

Not tested:

- Under faults: collective writes from C or Fortran, a C program of its own, a reused collective key, the other rules for labels, windows and
  cycles, `restore --at`, `open_archive` on S3, swapped buckets, a distant archive, `lease` 0, and disasters beyond the promises.
- On separate machines: stopped clocks, attached files, `upwell serve`, dask, MPI, and restoring from a backup.
- A real hypervisor's pause, clocks that run at a wrong rate, power loss of the archive, a cluster's clients on more than one machine,
  more than six nodes, and a large catalog.
- This check did not run the simulator's seeds, open earlier releases' fixtures, time anything, review changed tests or follow the manual's examples.

## The checker

Each cell holds its write's id and its own position. A client reduces what it read to a bit mask for each write that it
saw. Of a row of equal answers, a polling reader records only the first and last. The figures count recorded operations.

Values are unique, so a read names its sources, and the state is implied by which running writes have taken effect. The
checker keeps those few sets while it walks through time, so it decides linearizability exactly.
[Testing](../docs/internals/testing.md#long-fault-campaigns) has the command for a long run.

The new judges of land and of rounding are tested with planted wrong cells. Those of restarts and of kept results have not been made to
fail. The pause of a whole machine did not catch 0.3.0 in ten tries, although that release has such a bug, so a pass there is weak evidence.
`test_paused_machines.py` is aimed at that bug.

## Results

No run showed a lost, stale or torn cell. One showed a broken promise, which is finding 1 below. The code that was checked last is `6aeea44`.
It mends a stale read after a drain and one machine's pause. The simulator found that, and this check had missed it.
Writing processes were killed throughout. The wide load adds attached files, `upwell serve`, xarray, dask and MPI.

| Code | Where | Nodes and load | Seed | Timeout | Faults | Operations | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `6aeea44` | A | 4 in two racks, TLS, wide, stopped clocks, drains and a crash of everything | 442 | 10 s | 8 | 139,264 | 0 |
| | A | 6, paused machines, with three drains by a script that was not kept | 441 | 3 s | 11 | 96,741 | 0 |
| | B | 6, with a drain | 443 | 3 s | 5 | 192,323 | 0 |
| | B | 6 from 0.3.0 | 444 | 30 s | 4 | 204,842 | 0 |
| `8088684` | A | 4 from 0.3.0, TLS, wide | 423 | 30 s | 11 | 174,892 | 0 |
| | A | 3, wide, a rolling upgrade and a crash of everything | 425 | 3 s | 2 | 47,717 | 0 |
| | A | 6, paused machines | 426 | 3 s | 8 | 43,530 | 0 |
| | B | 6 | 431 | 3 s | 6 | 214,564 | 0 |
| | B | 6 from 0.3.0 | 432 | 30 s | 6 | 320,304 | 0 |
| `ded0d19` | A | 4 in two racks, TLS, wide, half of the 46 kinds | 422 | 3 s | 23 | 484,574 | 0 |
| | A | 4, TLS, wide, the other half | 424 | 3 s | 23 | 441,013 | 0 |
| | A | 4 from 0.3.0, TLS, wide | 423 | 30 s | 11 | 186,240 | 259, all finding 1 |
| | A | 6, paused machines | 421 | 3 s | 10 | 53,258 | 0 |
| `7210f1b` | B | 6 | 403 | 3 s | 8 | 494,004 | 0 |
| | B | 6 from 0.3.0 | 404 | 30 s | 8 | 342,115 | 0 |
| `b5a38a0` | B | 6 | 401 | 3 s | 8 | 546,633 | 0 |
| | B | 6 from 0.3.0 | 402 | 30 s | 8 | 514,960 | 0 |

- **A** is eight cores of a machine that was also running other tests. The nodes and all clients share them, and keep them saturated.
- **B** is nine virtual machines. Six, in three racks, each run one node of two clusters, with TLS. One runs SeaweedFS as S3, and one for each cluster
  runs its clients. Over its runs it met power loss of one machine and of all six, a wiped disk, partitions of a node and of a rack, a one-way cut, paused
  nodes, a paused and a killed S3, a lossy link, one link of 5 Mbit/s, and all links at 40 Mbit/s. The faults in the table leave out the upgrades'
  restarts. Seed 402 also took one node back to 0.3.0. S3 was killed by accident, for about 30 s in the runs of `8088684`, and reads of seed 432 timed out then.

Every run ended by reading everything, from the nodes and again from the archive. The wide ones then restored groups and the whole cluster. Three things
went wrong in the check itself:

- Its first judge of land mixed up a row's even and odd cells. So the runs of `b5a38a0` were judged again without the two groups that have land.
- Seed 424 ended on the level that only tests use, which `open_archive` rightly refused. Its record was judged, but the cluster was not restored. Seed 425 ran the mended campaign.
- Short trials on earlier commits are not listed. In one, a closed shell killed two stopped readers.

## Findings

| | Finding | State |
| --- | --- | --- |
| 1 | While some nodes still ran 0.3.0, an address of the new `upwell serve` showed whichever array had its name, and gave no error. | Fixed in `8088684`. The server refuses until all nodes are upgraded, and the same seed then passed. |
| 2 | With every node's link cut to 40 Mbit/s for 18 s, each of the two clusters expelled a healthy node four times. With a timeout of 3 s, reads took up to 15 s, and some failed after 12 s with "within 3 s". With 30 s none failed. A second try, of 14 s, had two expulsions in all. | Not fixed, and not compared with 0.3.0 |
| 3 | On a saturated machine, reads with a timeout of 3 s fail during rolling restarts: 17 and 142 with four nodes, and 1,086 with three. Two pairs of runs in turn, with three nodes and the narrow load, lost 244 and 178 requests, where 0.3.0 lost 0 and 70. So it may have become worse. With 30 s, the only failures in an upgrade on A were the refusals of finding 1's fix. | Not fixed |
| 4 | Two overwrites took 2.7 and 3.5 s while readers were being stopped, where the last check held them to 2 s and saw 1.1. Other writes took up to 1.7 s then, so the busy machine may explain it. | Not shown either way |
| 5 | Where three clients append to one group, one append took 34 s with a timeout of 3 s. A stack from that client shows it trying again after others had appended first. | Not fixed |

The other calls that dumped their stacks were flushes, appends, and reads and writes during a fault. A timeout counts from the last progress. No client
hung, so the hang of a client that edits the catalog did not recur.
