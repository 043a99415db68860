# The independent check

The simulator runs the shipped logic, but was written by those who know the protocol, and has no
real disk, etcd or socket. So a second check judges real processes by what their clients sent and got
back. It is in `tests/faults`, and its rules come from the promises and the manual. For 0.2.0 it was
audited and extended by someone who had written none of the code. That checker read the source to explain
failures and to plant bugs, and fixed one finding. Another such checker then repeated it on
[the final code](#the-final-code-of-020), and changed none of that. The list of promises and the labels on findings are
model-labelled.

## Promises, and what tests each

Those marked † were tested by scripts that are not kept.

| Promise | Test |
| --- | --- |
| An acknowledged write survives any one crash, pause or restart, and a loss of all power | Reads during the faults, and of everything at the end |
| A write is all or nothing, and overlapping writes have one order | Linearizability of boxes: 40 chunks, one chunk, 15 MB, strided, three arrays in a commit |
| One commit shows all prepared parts or none | The same, with faults between the parts and their commit |
| A read gives what was acknowledged before it, or newer; so does each block of a stream | The same |
| So does a read whose cells came early, in a stopped, forked or cut-off client too | Sweepers, streams and pollers on cells that rest long enough to be leased and are then overwritten or dropped |
| An overwrite waits at most 2 s for such a client | Timed while readers are stopped or cut off; 16 kinds of change against stopped holders † |
| With `lease` 0 nothing rests on a clock | Such runs find no read already there, and recall nothing |
| A reduction, or a read of scattered points, sees one fresh version | `min`, `max` and points count as reads of boxes |
| A read through a second layout is as fresh and whole as any other | Series under overwrites, with one layout kept and another added and removed in turn |
| Priorities change no answer | Each process draws `low`, `normal` or `high` |
| Once `user revoke` returns, that user is not served and cannot commit | Users hold a lease, a snapshot's handle and a prepared part when they are revoked, and also ask `upwell serve` |
| `recover` undoes no revocation | The 40 users revoked last try again after each restore |
| Stored weights are of the cells' version | One commit writes both, and the weights pick a cell that depends on the write |
| An attached array shows its source's cells or the writes on top, never fill | Linearizability of boxes, over a netCDF file and an appended Zarr store, which are also hidden for a while |
| An append of files is whole and fresh; a source that changes or goes gives the old cells, or `DataLoss` with its name | Datasets are attached, written, extended, spoiled, dropped and deleted under open handles |
| `--refresh` accepts only an unchanged source | Nine kinds of change, to each format † |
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
| Lost data gives an error, never fill or old cells | Disasters: most disks wiped, all rolled back, archive objects deleted |
| After `flush` the archive is enough | All node disks are deleted; then etcd's too, and `recover` runs |
| A backup has every earlier write and shows one moment, also if a later try fails | It is renewed throughout the faults, then restored, and each group is judged as a snapshot |
| Nodes neither believe nor change an archive that is not theirs | An older copy and another cluster's take its place while a node restarts; their files must not change |
| An archive that is swapped request by request, or for a fresh copy, loses nothing | A directory changes places with its copy; an S3 endpoint shows an empty, old or fresh bucket, and fails uploads that it stored. The archive that the cluster does not take is deleted. |
| A drain outlives its command | The command is killed, and then the committer |
| A cluster serves on while it is upgraded across a level | Every node restarts as `upwell_next`, and later faults meet that. Requests that fail meanwhile are counted. |
| What 0.1.0 stored opens whole, and its manual's examples run unchanged | [Below](#from-010) † |
| The cluster recovers by itself | After each fault on one machine, it must be healthy and take appends within two minutes |

Not tested here: attributes under faults; xarray, C, Fortran and the server's real clients under faults; served
replies of more than one block; means; rights other than revocation; how well priorities share the cluster; `lost --accept` and `repair`;
limits and memory caps; how long a failover takes; systemd itself; clocks that run at a wrong rate; sectors
torn by a power cut; power loss of the archive; an S3 other than SeaweedFS; clients on more than one machine;
clusters of more than about ten nodes.

## The checker

Each cell holds its write's id and its own position. A client reduces what it read to a bit mask
for each write that it saw, about 120 bytes for a read of any size. Of a row of equal answers, a polling
reader records only the first and last. The figures below count recorded operations.

Linearizability is hard to decide in general. But values are unique, so a read names its sources,
and the state is implied by which running writes have taken effect. The checker keeps those few
sets while it walks through time, so it is exact and takes linear time for a fixed number of writers.

It is itself tested in three ways. It catches planted violations. It agrees with trying every
order, on 1,500 random histories. And it fails a real cluster whose nodes, etcd and archive were all
rolled back. [Testing](../docs/testing.md#long-fault-campaigns) has the command for a long run.

### What the audit found

The authors of 0.2.0 had added roles, and had changed no rule of the checker. But the short campaigns no
longer asserted that any read skipped the nodes; they do again. And the cells that readers held were
rewritten every few seconds, while a chunk whose lease met a write is not leased again for 10 s. A new
array now rests for about 14 s between writes. No client was ever cut off; `cut_readers` does that.

### Reaching a path is not testing it

A high counter does not show that the load would notice a stale read. So the simulator's planted bugs were
switched on in real nodes and clients, one at a time, for runs of under a minute.

| Bug | Caught |
| --- | --- |
| `write-under-lease` | Yes, in five groups of arrays |
| `use-expired-lease` | Yes, in three, and as a dropped step that was read |
| `edit-under-lease` | Not in two runs of about 15 s, which had four drops between them. Yes in a longer one, as a stale shape. |
| `inherit-leases` | Yes, as a forked reader that hung |
| `trust-old-cover`, `cover-overwritten-steps` | Yes, as stale and as torn series |
| `commit-first-ticket-only` | Yes |
| `serve-revoked-user` | Not at first, in five cuts of a node: a plain read needs a lease anyway, which hid the bug. Users now also read a snapshot, through a handle too idle to hear of the failover. Five cuts then showed it seven times. |

## The final code of 0.2.0

No run showed a lost, stale or torn cell, in 3,982,211 operations under 275 faults. Of those, 1,988,770
operations and 124 faults came at or after `5c7c8b4`, where the code was frozen but for fixes. Each run was made
once, with the wider load: attached files, `upwell serve`, stored weights and more users. Clients gave up after 3 s
unless the table says otherwise. The only violations were errors of the wrong kind.

On one machine, mostly a virtual one of 8 cores that the load saturated. Runs with a directory as their archive and
no disaster ended by restoring the archive, and then the backup.

| Code | Nodes and settings | Seed | Faults | Operations | Violations |
| --- | --- | --- | --- | --- | --- |
| `9e271c7` | 4 | 802 | 6 abandoned drains and hidden sources | 78,166 | |
| | 4, timeout 10 s | 803 | 41, of 41 kinds | 543,178 | |
| `29baab7` | 3, 4 shards, timeout 10 s | 3 | 6 swaps of buckets | 203,713 | |
| | 4, TLS, timeout 30 s | 804 | 12 drains, rolling restarts and pauses | 129,587 | |
| | 4, TLS | 805 | 24 drains and pauses | 222,384 | |
| | 4, TLS; no final reads or restores, as a client had ended | 801 | 41 | 420,595 | 3 of finding 9 |
| `29baab7`, `0a90515` | 4 | 811, 812 | A pause, then one of the 3 disasters | 84,770 | A stale ticket, since excused |
| `5c7c8b4` | 6, TLS | 821 | 41 | 589,369 | 3 of finding 9 |
| | 3, 4 shards, timeout 10 s | 822 | 3 swaps of buckets | 184,812 | |
| `5a0f095` | 4 | 823 | 41 | 559,813 | 1 of finding 9 |
| The same, with the Python of `63b98c6` | 3, `lease` 0 | 824 | 12 crashes of everything, or of two etcd members | 67,004 | |

On 10 virtual machines: five nodes of one core in three racks with TLS, three etcd members, SeaweedFS for the archive
and the sources, and the clients. Backups were made there, but not restored.

| Code | Faults | Operations | Violations |
| --- | --- | --- | --- |
| `9e271c7` | 15: power of one node, all nodes, all of etcd, and all of both; a wiped disk; partitions, also one-way and from S3; clocks off by up to an hour; clients paused and cut off; a rolling upgrade | 311,048 | |
| `5c7c8b4` | 17: those, and a lossy network | 283,689 | 1 of finding 9 |
| `5c7c8b4`, timeout 30 s | A rolling upgrade | 111,766 | |
| `5a0f095` | 9, with two nodes off for 20 s | 192,317 | |

The runs at `9e271c7` had finding 3 patched in a copy of the package.

**Planned stops.** With the default timeout of 30 s, no request failed in a rolling upgrade on separate machines, or
in four rolling restarts on one. With 3 s, none failed in the first upgrade on separate machines. But 143 reads
failed around the second, from 10 s before its first stop to 40 s after its last. All but five came from clients of
low priority, so the likely cause is that the nodes' single cores were saturated. The run with 30 s then repeated that
seed, and its slowest read took 5.8 s. On one saturated machine, 1, 0 and 3 requests failed in the planned stops of
seeds 801, 821 and 823.

**From 0.1.0.** At `5c7c8b4` the stored fixtures open. So did three clusters that 0.1.0 had just written, with
unarchived writes, snapshots and drops. The examples of 0.1.0's manual ran unchanged, [as before](#from-010).

### What it found

| | Finding | How | State |
| --- | --- | --- | --- |
| 1 | An attach whose manifest went to a fresh copy of the archive was acknowledged, and its array was then lost. Manifests were not confirmed by a later pulse. | Review, then 5 of 5 tries | Fixed in `f265db8`; the same script passes |
| 2 | A pulse's upload could be repeated after an error, and so reach an older copy too, which would then pass for the archive. | Review | Fixed in `cb6721f`; `flicker_faltering_bucket` passes |
| 3 | An OPeNDAP request whose stride ended on the last cell was refused. | The load | Fixed in `6ef7aba` |
| 4 | Moving an attached file away and back, as the error advised, made it unreadable for good. So did `chmod`. The only remedy discarded the writes on top. | The load | `attach --refresh` mends it |
| 5 | `upwell serve` gave fill for a published step. It cut the chunk to a shape that a lagging node had listed under its lease, and padded the rest. | Review of `acknowledged_only`, then 7 of 96 requests while a node was cut off | Fixed in `6ef7aba`, and such listings were removed; 0 of 96 |
| 6 | An append of files turned `Unavailable` into a plain `OSError`. | The load | Fixed after the last campaign, with a unit test. |
| 7 | On S3, a probe among the markers passed for another cluster's. Write-back failed at random with no fault, and one probe that was left behind would have shut the archive for good. | A flush that hung | Fixed in `65fad42` |
| 8 | After `--refresh`, a Zarr directory that was restored without one chunk reads as fill there, and one with an older chunk gives that chunk's cells. The other 16 cases were right. | The script for `--refresh` | **Not fixed.** The manual now says that a refresh vouches for this. |
| 9 | In an outage, a reduction with stored weights can raise `OutcomeUnknown`, from its own snapshot, though it changes nothing. | The load | Fixed in `a50c2d3` and `63b98c6`. One short campaign since was clean, but may not have met the race. |

**One drain is unexplained.** At `0d7231c` an abandoned drain did not finish in two minutes. The fault then killed
the command as soon as the node was anything but `up`, so the drain may never have begun. It now waits for
`draining`. The 23 abandoned drains since then all finished, one of them with the same seed.

The check had faults of its own. It took a flush that met a starting cluster for a refusal of the archive, and so
deleted the wrong one. It did not excuse a stale ticket after three of four disks were wiped. Its attaching client
ended at errors that it should have repeated. And its S3 endpoint was too slow for 64 shards. Runs that
those cut short, or that stopped at a finding or at the drain, are not counted above.

### The arguments, and the tests that were changed

The protocol's five arguments were read against the code for leases, edits, drains, pulses and uploads. The page
had lacked attached files, and two things that the archive's guarantee rests on, which were added. The argument
for listings under a lease was wrong, as finding 5 shows. The one change to the nodes after the freeze,
`5a0f095`, was read too: it marks as given up only pieces that were forgotten before.

Every line that was removed from a test between `4a3a05f` and `63b98c6` was read, whether or not its author had
reported it.

| Test | Is it as strict? |
| --- | --- |
| `OneThatRestartsKeepOvertaking...`, `LoseIndex`, `CarriesTheLargestMessage`, the two of helpers in `read_test.cpp`, `Rig::Rebuild` | Yes. Their set-up changed, and their assertions did not. |
| `RelaysSpareAnEtcdThatIsSlowerStill` | Yes, with `Sabotage.FixedTimeout`, which has its control. |
| The simulator's swaps | Stricter, since they excuse no `DataLoss`. But it merges a copy into the archive once any pulse has reached it, which is kinder than the manual's advice to keep one of them. |
| The two of `ListBeside` | They went with that call, and tests of `Copy` replace them. The simulator now runs the probes themselves. |
| The simulator's count of copies, and its losses | They excuse only appends that stage nothing, and sources that were spoiled. |
| `AWriteOnTopOutlastsASourceThatIsAway` | Yes. Both files are away, so either may be named. |
| `test_a_box_that_wanders...` | Less so: it demands 8 reads that were already there, where it demanded a quarter. Every cell is still compared. |

## Results before that

No run showed a lost, stale or torn cell, in 4,474,369 operations under 334 faults. Of those, 2,470,207
operations and 175 faults came at or after `09750b2`, where the code was frozen but for fixes. Writing processes
were killed throughout. Each run was made once. Nodes' counters restart with them, so the reads that were
already there are lower bounds.

On one machine of 32 cores, which was mostly overloaded several times over by other work. Each run without a
disaster ended by restoring the archive, and then the backup.

| Code | Nodes and settings | Seed | Faults | Operations | Already there |
| --- | --- | --- | --- | --- | --- |
| `d167325` | 4 | 601 | 5 of the new kinds | 71,552 | 10,525 |
| | 6 in three racks, TLS | 602 | 37, of 37 kinds | 546,136 | 66,228 |
| `858eed0` | 4, `memory` 4 MiB | 603 | 37 | 424,998 | 32,958 |
| `a7a17f1` | 4 | 604 to 606 | A pause, then one of the 3 disasters | 72,557 | |
| `49ca241` | 9, and from here on with layouts | 607 | 37 | 544,819 | 62,268 |
| `2505b8e` | 4, `lease` 0, TLS, `disk` 128 MiB | 608 | 37 | 344,100 | 0 |
| `09750b2` | 6 in three racks, TLS | 701 | 37 | 427,753 | 61,396 |
| | 4, `memory` 4 MiB | 702 | 37 | 367,768 | 45,838 |
| | 4 | 704 to 706 | A pause, then one of the 3 disasters | 74,936 | |
| `0bca059` | 4 | 703 | 37 | 399,156 | 40,411 |
| `9f01859` | 6 in three racks, TLS | 707 | 20 stops and cuts of readers | 240,247 | 42,043 |
| `09c9e84` | The same | 708 | 5: an upgrade, a rolling restart, two crashes, stopped readers | 61,510 | 15,693 |

On 11 virtual machines: six nodes in three racks with TLS, three etcd members, SeaweedFS as S3, and the clients.
A loss of power discards unsynced writes. Readers were also stopped at random, for up to 3 s. Backups were made
there, but not restored.

| Code | Faults | Operations | Already there |
| --- | --- | --- | --- |
| `09750b2` | 24: power of one node, all nodes, all of etcd, and all of both; wiped disks; partitions, also one-way and from S3; a lossy network; clocks of nodes and clients off by up to an hour; clients paused and cut off; a rolling upgrade | 585,985 | 52,150 |
| `9f01859` | 9, of most of those kinds | 312,852 | 34,461 |

Stopped or cut-off readers held an overwrite for at most 0.79 s, apart from
[one run whose cut was too wide](#faults-of-the-check-itself).

### From 0.1.0

The load of 0.1.0's own check ran against 0.1.0, through a node's crash, and then every process was killed amid
its writes. That left 230 MB unarchived, named snapshots and dropped steps. `09750b2` opened the directory. Every
array and four snapshots fitted the record of 21,825 operations: at once, from the archive after a flush, and
from a restored backup.

These examples of 0.1.0 ran unchanged against `9f01859`: those of the README, the Python page and the guide, and
the C, C++, Fortran and Python programs in `examples/`. Its commands for import, export, metrics, `add-node`,
`recover` and `bench` worked too, with other file names and sizes.

## Findings

1. **A few bytes of prepared parts stopped all writers.** A piece that waited for its commit kept its whole
   segment of the journal. So 47 parts of 64 bytes, beside a writer of 1 MiB, filled a `disk` of 64 MiB until the
   write window ended. That is the likely reason why one node refused writes for 35 s in seed 602. Fixed in `2505b8e`, and guarded by
   `tests/cluster/test_backpressure.py`.
2. **With `lease` at 5 s, a stopped reader held an overwrite for 5 s.** Fixed in `226f78b`; it now takes 1.5 s.
3. **One slow reader of high priority stalled the others' cold reads** for 2 s at a time on an idle archive,
   after one burst had made that look full. The simulator found this too. Fixed in `87c3520`: the worst read of the
   reproduction fell from 2.00 s to 0.02 s.
4. **Some requests fail during a rolling upgrade under heavy load**. The
   clients' timeout was 3 s, a tenth of the default. On separate machines 39 of 103,687 failed before `87c3520`, some
   of them waiting for the archive. After it 20 of 113,401 failed, in four bursts that look like the load's own
   stops of readers; the records were not kept to prove that. On one machine with little else to do, none failed at
   `09c9e84`. The check of 0.1.0, with a lighter load, saw none.
   A later run that kept its records told the two apart. Twelve planned stops failed nothing, while three stops of the
   readers for 3 s failed three calls: a call's timeout ran on while its own process was stopped. That time no longer
   counts, and the same run fails nothing. A stopping committer now also names its successor.
5. Once the level has risen, `upwell backup` of the older release refuses, and says to upgrade. So upgrade the
   machine that makes backups along with the nodes. In each run the backup therefore ended at the upgrade.

### Faults of the check itself

- A call whose client was killed before its answer counted as an error that no fault excused. That failed seeds
  604 and 605, whose records passed once it was allowed. It also flagged three calls to 0.1.0 in the run above.
  Such a call may still take effect, and is judged as one that did or did not.
- In seed 701, writes took 3 s and failed while readers were cut off, even writes of cells that nobody held. The cut
  went by the readers' local ports, which other connections can share. It now goes by both ends. Seed 707 then
  repeated the cut ten times on the same settings.

## Tests that their authors changed

Every test of 0.1.0 that was changed or removed by `6554252` was compared with what it had been, as were the later
changes that their authors reported.

| Test | Is it as strict? |
| --- | --- |
| The short campaigns | No: they had lost their witness. They now demand reads that were already there, and recalls. |
| `Scrub.StoresLostCopies...` | No: it no longer did both damages at once. It does again. |
| Prepared parts after two drains | No: it had demanded success, and then took any failure. The manual promises only one drain, so it now demands a stale ticket. |
| `ALostPieceDoesNotBlockWritersForGood`, `AReaderCannotRelease...`, `FullLog.HoldsBack...`, the three of recovery, `StepIsDroppedAndItsPastIsRead`, the message about calendars, the rolling restart | As strict or stricter, for the new behaviour |
| `OneThatHasGone...`, `ReadersSnapshotsCannotCrowdOutAWriter`, S3's settings | Yes, together with the tests of swaps, of the catalog's history and of settings that replace them |
| Counts of objects, `CommitsOfManyEmptyBoxes...`, `ScrubReport`, `test_warm_puts_just...`, the rows of `top` and `ls`, parts that outlive a node | Yes. They follow a changed format or set-up. |
| The simulator's backup destination may replace objects | Yes. The archive itself still may not. |
| The planted bugs `skip-recheck`, `cache-forgotten-state` and `keep-cache-of-another-life` | Yes. But the first two now switch off a second check as well, so no test shows that either check is needed alone. |
| Those of direct reads, and of appends that waited in a file | Removed with their features |

## The rounds of 0.1.0

The last round, at `34a9c43` and `068a8ee`, recorded 3,836,208 operations under 456 faults, on one machine and on
14, without a lost, stale or torn cell. It also tested direct reads, which have since been removed. A deliberately
stale direct read was caught only once readers stayed on rested chunks that a write then covered, which is why the
load has such readers. The two rounds before it recorded about 4.1 million operations. Together they found these,
all of which were fixed:

1. **A dropped step came back.** While a drop was committed but not yet acknowledged, and one node was paused, a
   handle got `Dropped` from the other nodes and then the old cells from that one. Different clients may still meet
   an unacknowledged edit in different orders, so the check demands one order of each client, not of all.
2. **Writes stayed refused after the cause had gone**, since abandoned writes kept their room.
3. `status` began with "The data is safe" while it listed lost chunks, and lacked seven documented counters.
4. A node whose disk was full did not say so, and the steps for deploying left out the bucket and its keys.

The check itself once held an append of unknown outcome to be torn because nobody had read its middle step. The
rule now asks that the append has room between its neighbours, and that no other lies inside it. That was reviewed
apart, against trying every placement on 5,808 histories.

### Checks that were narrowed

Two of the [simulator's narrowings](simulation.md#checks-that-asked-too-much), and one of this check's
own, were reviewed and tried on real processes at `1be8cf9`. None hides a breach of the five promises.

| Narrowing | What is still demanded | What it left out, measured then |
| --- | --- | --- |
| No time limit for a cut from etcd alone | Right answers and recovery, in harsh runs and in `cut_from_etcd` | Over four cuts of 12 s of the committer, on a busy machine, the longest write took 3.0 to 3.2 s and the longest read 2.1 to 2.7 s. None failed. That is past the 3 s and 2 s set for a kill or a pause. |
| A scrub's warning is excused after garbled reads | Every cell is read back, also from the archive. No other problem is excused. | The simulator does not check that this warning ends. With a `scrub_period` of 10 s it ended 12 s after the objects were mended. |
| `a00a098` shortened the campaigns of `./run test` | The same checker, and every fault in long runs | An old disk and an unmounted archive left the short runs, and only the one that needs root still restores from the archive. |
