# The independent check

The simulator runs the shipped logic, but was written by those who know the protocol, and has no real disk, etcd or
socket. So a second check, in `tests/faults`, judges real processes by what their clients sent and got back. Its rules
come from the promises and the manual. For 0.3.0 it was extended and run by a checker who wrote none of the code, and
who read the source only to reach new paths, to plant bugs and to explain failures. The list of promises and the
labels on findings are model-labelled. The rounds of 0.1.0 and 0.2.0 are in this file at `aa1d80c`.

## Promises, and what tests each

These are new in 0.3.0.

| Promise | Test |
| --- | --- |
| Cells that came ahead in a batch are as fresh as any | Steady sweeps, lists of boxes, streams of lists and xarray's announced reads. In an **ambush**, another client overwrites one of a sweep's next steps, and the sweep reads on at once. Only those whose last read was already there are counted. |
| Any holder's answer is fresh | 48 readers of two chunks that are overwritten five times a second, in an array that is partitioned by time |
| A pause that stops the clock gives no old cell | A preloaded library hides the pause from a node, the committer or the readers. A node may also wake cut off from its peers. 48 clients with old maps then ask at once. |
| A collective write commits for all ranks or none, and they are told the same | Twelve ranks, of which one may be late or give up. They are enough for nodes to forward writes. |
| A write's copies lie on two machines | On separate machines: the disks of both nodes of one machine are wiped |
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
| An archive that is swapped for a copy loses nothing | A directory changes places with its copy, also from request to request |

The refusals of `drop` and `retain`, the right to attach and the backup's lock were checked without faults, by running
the scripts that had shown those faults in 0.2.0.

Not tested this time: disasters beyond the promises; S3 buckets that are swapped; `lease` 0; data stored by 0.1.0;
`up --from` and `recover --from`; MPI, C, Fortran and dask under faults; a catalog large enough to need a base; whether a
read was hedged; how soon a sick node is put out; clocks that run at a wrong rate; a real hypervisor's pause; power loss
of the archive; clients on more than one machine; more than eight nodes.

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

## Results

No run showed a lost, stale or torn cell, in 3,585,648 operations under 207 faults. Of those, 417,011 operations and 31
faults were at `0bb4735`, the final code. Each run was made once, and writing processes were killed throughout. Clients
gave up after 3 s unless the table says otherwise. The wide load adds attached files, `upwell serve` and xarray.

| Code | Where | Nodes and load | Seed | Faults | Operations | Ambushes | Collective writes | End |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `4a06282` | A | 5, the wide load of 0.2.0 | 901 | 41 | 564,377 | | | No final reads: finding 2 |
| `945c861` | A | 4, the new roles only | 902 | 4 | 29,667 | 4 | 112 | Read back |
| | A | 4 from 0.2.0, TLS, timeout 30 s | 904 | 15 | 155,422 | 59 | 178 | Restored |
| `0ef00c5` | A | 5, TLS, wide | 906 | 45 | 893,169 | 639 | 1,517 | No final reads |
| `59ac513` | B | 6, TLS | 919 | 22 | 382,448 | 277 | 729 | Restored |
| | B | 4, `memory` 4 MiB, `disk` 128 MiB | 9110 | 22 | 264,299 | 219 | 539 | Restored |
| | C | 8 from 0.2.0, TLS, timeout 30 s | 920 | 14 | 693,583 | 279 | 633 | Read back |
| `ff57cf0` | A | 5, TLS, wide | 907 | 13 | 185,672 | 121 | 294 | Restored |
| `0bb4735` | A | 4 from 0.2.0, TLS, timeout 30 s | 931 | 11 | 94,618 | 12 | 101 | Restored |
| | A | 4, TLS, wide | 932 | 20 | 322,393 | 250 | 444 | Restored |

A run that was read back ended by reading everything, from the nodes and again from the archive. One that was restored
then also restored single groups, the archive, and the backup.

- **A** is six or eight cores of a machine that other work overloaded, often several times over.
- **B** is a virtual machine of eight cores that ran nothing else.
- **C** is nine virtual machines: four with two nodes each, three with etcd, SeaweedFS as S3, and the clients. It met a
  rolling upgrade; the loss of one machine's power during it and after it, and of all power; one machine's disks wiped;
  partitions of a machine, of the clients, of S3 and one-way; a lossy network; clocks that jumped by an hour; and a paused
  machine and paused clients. Two reads failed, both of users whose timeout was 3 s, and none during the upgrade.

Stopped, frozen or cut-off readers held an overwrite for at most 1.08 s, the write's own time included. On A, a cluster
sometimes took over a minute to become whole again, and 87 s once, for a drain with a crash. Finding 8 explains only part of that.

## Findings

| | Finding | State |
| --- | --- | --- |
| 1 | Where machines run several nodes, the manual's rolling upgrade stopped halfway. Copies move apart only at level 3, but `status --wait` waited for that at level 2, and said wrongly that those shards took no writes. | Fixed in `8469b97` and `5c1852c`. An upgrade of five nodes that named three machines then went through. |
| 2 | An append of files during a partition blamed a sound file: "a worker died... that is damaged". The worker had failed to open a handle. | Fixed in `17b7085` |
| 3 | Python's `read_ahead` still defaulted to 256 MiB, where the manual and C++ had 1 GiB. | Fixed in `412731e` |
| 4 | A large attached source that is rewritten with its old size and time can give other cells. 0.2.0 noticed that for Zarr, by a time that also changed on `chmod`. | Kept as a trade; the changelog now says so |
| 5 | Some requests fail during planned stops when clients give up after 3 s, a tenth of the default. Nearly all were on an overloaded machine, but an append and a flush failed on one that ran nothing else. None failed with the default. | Not fixed |
| 6 | In a mixed cluster, `status` says safe or not according to whether a node of 0.2.0 answers, since that knows no machines. | Not fixed |
| 7 | `status` advised a second layout for a hidden second layout. And after a planned restart under load, a node logs some twenty warnings that etcd may have been put back. | Reported, and not checked again |
| 8 | On the overloaded machine, a node was put in quarantine four times because "clients cannot reach it", though no client was cut off. At `0bb4735` that came 2 s after the node had restarted, and lasted 15 s. The cause was not found. | Not fixed |

If etcd's disks and every node's bookmark all lose a write that they had synced, the cluster still starts, calls itself
safe, and serves the older cells. That is beyond the promises, which assume that disks honour a sync.

The check had faults of its own. It dated a store's first step wrongly, which flagged seed 902. Its ambushes at first met
unwritten cells, which are never leased. And its growing client ended at a `DataLoss` that the fault excused, so seed
906 had no final reads.

## Tests that their authors changed

Every line that was removed from a test since 0.2.0 was read, apart from renamed calls, whether or not its author had
reported it. No check of a cell's value, of order or of durability in the simulator was weakened.

| Test | Is it as strict? |
| --- | --- |
| The simulator's drains, lost manifests, stragglers and copies on two machines; `OwnerDies`, `ReaderForks`, the detector, the stale ticket, `Copy` in place of `PutOnce`, the killed model, the file that is cut short | Yes, or stricter |
| Served packed variables | Yes for the decoded values. Their raw Zarr is no longer compared, since it is meant to differ. |
| `NoticesARewriteThatKeepsSizeAndTime` | No. It now covers only what 0.2.0 attached: finding 4. |
| Helpers | No. Two lost stories were put back after this review. Others have no direct successor, such as an eviction of a helper's copies, and a first crowd at an owner that keeps up. |
| A user with one thread beside one with many | No. It must get 0.15 of the archive, where it had to get 0.75 of the other's share. Reported by its author. |
| `LeavesAFullArchiveToItsReaders` | It had no successor, and now has one. |
| `StoppedClock`, `CommitArrivesAfterAHandoff`, `WaitForAllFounders...` | Yes. The first two changed their set-up, so that their planted bugs show again, and not their assertions. |
| The work that one hint may cause, what one large read brings, and how many likely chunks are copied | No: 2,048 loads for 64, a third more for 4 MiB, and 55 for 100. The last also reads its rarer tile more often. |
| `ALeaseIsKeptUpUntilItsRead`, `CellsAreFetchedAsSoonAsTheyAreWritten` | No: 1.5 s for 3, and one transfer more. Both follow the new design. |
| New tests that were then loosened | A write in a bulk load may take 10 s for 8, and an hour's requests gained 200. The tests of dask and loaders now demand that every read was announced, but no longer that any was already there; that was not reported. |
| The planted bug `helper-skips-old-commits` | Withdrawn, since no seed caught it reliably. So no test shows that its rule is needed. |
