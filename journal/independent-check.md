# The independent check

The simulator runs the shipped logic, but was written by those who know the protocol, and has no real disk, etcd or
socket. So a second check, in `tests/faults`, judges real processes by what their clients sent and got back. Its rules
come from the promises and the manual. For 0.3.0 it was extended and run by a checker who wrote none of the code, and
who read the source only to reach new paths, to plant bugs and to explain failures. The list of promises and the
labels on findings are model-labelled. The rounds of 0.1.0 and 0.2.0 are in this file at `aa1d80c`. 0.3.0 was checked
twice, and the results of the first round, with its review of changed tests, are at `7e29681`. This is the second.

## Promises, and what tests each

These are new in 0.3.0.

| Promise | Test |
| --- | --- |
| Cells that came ahead in a batch are as fresh as any | Steady sweeps, lists of boxes, streams of lists and xarray's announced reads. In an **ambush**, another client overwrites one of a sweep's next steps, and the sweep reads on at once. Only those whose last read was already there are counted. |
| Any holder's answer is fresh | 48 readers of two chunks that are overwritten five times a second, in an array that is partitioned by time |
| A pause that stops the clock gives no old cell | A preloaded library hides the pause from a node, the committer or the readers. A node may also wake cut off from its peers. 48 clients with old maps then ask at once. |
| A collective write commits for all ranks or none, and they are told the same | Twelve ranks, of which one may be late or give up. They are enough for nodes to forward writes. |
| A write's copies lie on two machines | On separate machines: the disks of both nodes of one machine are wiped |
| The same for an MPI job that hands over a part while its last is under way | Three processes under `mpirun`. Every 5 to 30 s one of them is killed, and a new job starts. |
| dask's blocks are as fresh as any other read | Each task counts as a read from when dask began it. Now and then another client overwrites a block that is about to be read. |
| `a[-1]`, `a[t:]` and a step that is about to be written are fresh | 28 readers of one point each, who never ask for the length, and so hear only from that point's node |
| A node that only seems to have crashed gives no old cell | Its connections are closed and new ones refused, as when a proxy dies, but its readers still reach it |
| Quarantine and quick failover change no answer | Crashes, a lossy node, and a machine that clients cannot reach |
| A Zarr store that grows stays readable, and `attach --append` follows it | xarray appends to it, often rewriting its last chunks, while others read and wait for steps |
| `restore` brings back a group as it was at the backup | Six groups are restored beside the live ones, and judged as snapshots |
| A cluster upgrades from 0.2.0 one node at a time, and can go back until the last | Half of the clients are 0.2.0's. Faults meet the mixed cluster, and the nodes that they stop come back as 0.2.0. |

These were tested before, and again now. Write-back in slices and the catalog's bases lie under all of them.

| Promise | Test |
| --- | --- |
| An acknowledged write survives any one crash, pause or restart, and a loss of all power | Reads during the faults, and of everything at the end |
| A write is all or nothing, and overlapping writes have one order | Linearizability of boxes: 40 chunks, one chunk, 15 MB, strided, three arrays in a commit |
| One commit shows all prepared parts or none | The same, with faults between the parts and their commit |
| A read gives what was acknowledged before it, or newer; so does each block of a stream | The same |
| So does a read whose cells came early, in a stopped, forked or cut-off client too | Sweepers, streams and pollers on cells that rest long enough to be leased and are then overwritten or dropped |
| An overwrite waits at most 2 s for such a client | Timed while readers are stopped or cut off |
| A reduction, or a read of scattered points, sees one fresh version | `min`, `max` and points count as reads of boxes |
| A read through a second layout is as fresh and whole as any other | Series under overwrites, with one layout kept and another added and removed in turn |
| Priorities change no answer | Each process draws `low`, `normal` or `high` |
| Once `user revoke` returns, that user is not served and cannot commit | Users hold a lease, a snapshot's handle and a prepared part when they are revoked, and also ask `upwell serve` |
| `recover` undoes no revocation | The 40 users revoked last try again after each restore |
| Stored weights are of the cells' version | One commit writes both, and the weights pick a cell that depends on the write |
| An attached array shows its source's cells or the writes on top, never fill | Linearizability of boxes, over a netCDF file and an appended Zarr store, which are also hidden for a while |
| An append of files is whole and fresh; a source that changes or goes gives the old cells, or `DataLoss` with its name | Datasets are attached, written, extended, spoiled, dropped and deleted under open handles |
| A served request is as fresh as a read, and one of OPeNDAP is atomic over its variables | Plain HTTP requests count as reads of boxes |
| A served chunk that is lost or dropped is an error, and a name gives its present array | Requests at the edge of a drop, amid damage, and while one name passes from array to array |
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
| An archive that is swapped for a copy loses nothing | A directory or a bucket changes places with its copy, also from request to request |

These were checked without faults:

- `tests/cluster/test_stored.py` opens what 0.1.0, 0.2.0 and 0.3.0 stored. The fixtures of 0.3.0 add compressed pieces in
  the journals, and checksums of attached files. They have no catalog that is large enough to need a base.
- The examples of the manuals of 0.1.0 and 0.2.0 ran unchanged: the README, the guide, the Python page, the recipes for
  cycles, and the C, C++ and Fortran programs. The fragments on files, users, reductions, layouts, serving and recovery ran
  with made-up data, and with a path, a port and an array's name filled in. Those that need systemd, Slurm, S3, NCO, CDO or
  GDAL did not run, nor did those of `bench` and `simulate`.

Not tested: disasters beyond the promises; `up --from` and `recover --from`; C, Fortran and dask's `distributed` under
faults; a large catalog; whether a read was hedged; how soon a sick node is put out; clocks that run at a wrong rate; a real
hypervisor's pause; power loss of the archive; clients on more than one machine; more than eight nodes.

One pause is not tested because it is known to break a promise. If a machine's clock stops, and a reader runs on the same
machine as a node, nothing tells either of them that time has passed. The README says so.

## The checker

Each cell holds its write's id and its own position. A client reduces what it read to a bit mask for each write that it
saw. Of a row of equal answers, a polling reader records only the first and last. The figures count recorded operations.

Values are unique, so a read names its sources, and the state is implied by which running writes have taken effect. The
checker keeps those few sets while it walks through time, so it decides linearizability exactly.
[Testing](../docs/testing.md#long-fault-campaigns) has the command for a long run.

Reaching a path is not testing it, so the check was first made to fail.

| Against | Caught |
| --- | --- |
| 0.2.0, with readers whose clocks stop | Yes, in two groups of arrays |
| 0.2.0, with a node whose clock stops | Not in four pauses at first: clients had heard of the failover before the node woke. Yes within three, once idle clients were woken with the node. |
| `write-under-lease`, `stale-helper` and `collective-lacks-a-rank`, planted together in real nodes | Yes, each in the group that is meant for it, in a run of 45 s |
| `7e29681`, whose nodes trusted their lease behind a dead proxy | Rarely. It took a lease of 3 s, and then showed in one of two faults. It did not show in four faults with the default lease. Earlier forms of the fault never showed it, since the node heard of its expulsion, or of a write that was under way. |

The cells are compressible, so pieces of 4 KiB or more travel and lie compressed. After a run on separate machines, 30 to 45%
of the frames in each node's journals had such pieces. Large pieces that do not compress are not tested here.

## Results

No run showed a lost, stale or torn cell. The code of `1589294`, which lacks only the rule for readers on a node's own machine, met 1,794,090 operations and 114 faults. `d1c499d`, which
lacks only the log's list of damaged chunks, met 2,711,371 and 151. Twenty runs on earlier commits, from `8d865e0` on, met
6,231,777 and 290. Each run was made once, and writing processes were killed throughout. The wide load adds attached files,
`upwell serve`, xarray, dask and MPI.

| Code | Where | Nodes and load | Seed | Timeout | Faults | Operations | Failed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `1589294` | A | 4, TLS, wide, a third of the kinds | 51 | 3 s | 16 | 291,956 | 674 |
| | A | The same, another third | 52 | 3 s | 15 | 275,595 | 688 |
| | A | The same, the last third | 53 | 3 s | 15 | 312,454 | 862 |
| | A | 4 from 0.2.0, TLS | 54 | 30 s | 15 | 138,662 | 0 |
| | A | 4, `lease` 3 s, feigned crashes | 55 | 3 s | 12 | 45,892 | 0 |
| | A | 3, swapped buckets | 56 | 3 s | 4 | 53,202 | 0 |
| | A | 4, `lease` 0 | 57 | 3 s | 18 | 239,742 | 600 |
| | B | 4 from 0.2.0, TLS | 43 | 30 s | 19 | 436,587 | 3 |
| `d1c499d` | A | 4, TLS, wide, half of the kinds | 31 | 3 s | 23 | 464,052 | 1,826 |
| | A | 5, TLS, wide, the other half | 32 | 3 s | 23 | 369,568 | 550 |
| | A | 4, `lease` 3 s, feigned crashes | 33 | 3 s | 12 | 42,550 | 0 |
| | A | 3, swapped buckets | 34 | 3 s | 4 | 61,025 | 0 |
| | A | 4 from 0.2.0, TLS | 35 | 30 s | 15 | 152,989 | 1 |
| | A | 4, `lease` 0 | 36 | 3 s | 18 | 282,560 | 768 |
| | A | 4, `memory` 4 MiB, `disk` 128 MiB | 37 | 30 s | 6 | 90,452 | 5 |
| | A | 4, TLS, wide, restarts and drains | 38 | 30 s | 9 | 205,293 | 0 |
| | B | 4 from 0.2.0, TLS | 41 | 30 s | 19 | 544,729 | 3 |
| | B | 8, TLS, wide | 42 | 3 s | 22 | 498,153 | 1,334 |

- **A** is a virtual machine of eight cores. The nodes and all clients share it, and the wide load keeps it saturated. The wide runs
  of each commit have all 46 kinds of fault between them.
- **B** is six virtual machines: four of two cores with the nodes and etcd, SeaweedFS as S3, and the clients. Over its runs it met
  power loss of one machine and of all four, wiped disks, crashes and pauses, stopped clocks, and clocks that jumped by an
  hour. A firewall made partitions, one-way cuts and a lossy link. Each upgrade took one node back to 0.2.0 on the way.

Every run ended by reading everything, from the nodes and again from the archive. Those with every role then restored single groups
from the backup. On A they also restored the cluster from its archive and from the backup.

"Failed" counts the requests that ended in `Unavailable` or `OutcomeUnknown`. A timeout of 3 s is a tenth of the default, and many
faults last longer than that. Users who are about to be revoked always have 3 s. The count leaves out the collective writes that a cluster refuses until it is
upgraded, and `DataLoss` while the test had damaged the archive or a source. With the default timeout, no request to these two commits
failed during a planned restart or an upgrade. Stopped, frozen or cut-off readers held an overwrite for at most 1.11 s.

## Findings

| | Finding | State |
| --- | --- | --- |
| 1 | A node that came back under load often stayed `joining` for 40 s to 2 minutes, with only 80 MiB on its disk. It waited for a pass that also copied spare blocks, slowly. | Fixed in `35f521f` |
| 2 | With two nodes on each busy machine of two cores, healthy nodes were put in quarantine as slow 17 times in 5 minutes. The cluster was still not healthy 2 minutes after the last fault. | Fixed. Two later runs had no such quarantine. |
| 3 | On a saturated machine, clients with a timeout of 3 s fail during rolling restarts. Two restarts cost 29, 30 and 48 requests on a late commit, and 33, 66 and 241 at `8d865e0`, so that is not new. One run with `memory` 4 MiB lost 372 in one restart. | Not fixed |
| 4 | After a dataset whose source had gone is deleted, `status` still says DAMAGED for some seconds, about "a deleted array". | Not fixed |
| 5 | In one of the upgrades on B, 27 reads failed, most after 30 s. They began before the first node was upgraded, and ended before the last. | It is 0.2.0's. The cause was not sought. |

The first round's finding that `status` may call a mixed cluster safe or not, according to which node answers, was not checked again.

## Tests that their authors changed

Every line that was removed from a test since `7e29681` was read, whether or not its author had reported it. No check of a cell's
value, of order or of durability was weakened.

| Test | Is it as strict? |
| --- | --- |
| The simulator's frozen clients, closed connections, cancelled backup and lost marker | Yes. The first is stricter for the other clients. The last two only change how long the simulated operator waits. |
| The simulator's check of two durable copies, which now decompresses pieces and looks across strips | Yes. It still sees only bytes that were synced. |
| The simulated archive's rule of one content for each name | At first no: objects of checksums were simply exempt. After this review, each checksum in them must never change. |
| Fourteen planted bugs that moved from a search of seeds to scripted stories | Yes. Each story must pass without its bug, and fail with it. |
| The planted bug `flood-etcd` | Yes, by a count of requests. That bug no longer makes a cluster collapse. |
| The work that one hint may cause | Stricter. It had lost its bound on the whole plan, which was put back after this review. |
| Sick nodes, and a crash of the committer | Stricter. The thinnest link had been replaced by a milder one, and now both are tested. |
| `WriteAfter`, which now appends once before the fault | No, by design: an array's first growth now waits for an expelled node's lease. `HidesNoFirstGrowth` checks that it is right. |
| `IsNotProvedByARefusal`, 875 ms for 1 s | Looser, by design. It still tells its planted bug from the right code. |
| A node that sheds readers, in 12 s for 4 | Looser in time. A new test checks that it settles near the mean. |
| Attached files that are touched | Stricter about wrong cells, and looser about reads: a file that is touched before it has a checksum is now refused. |
| Served arrays that are replaced | Stricter |
| A user with one thread, one large read, a bulk load, an hour's requests, and samples that came early | Back at their old bounds, which the first round had found loosened |
| How many likely chunks are copied | Still 55 for 0.2.0's 100 |
| `ContiguousOffset` and `Hottest` | Removed with the code that they tested |
