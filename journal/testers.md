# The search for bugs

## In 0.5.0

Each tester was a model that had written none of the change, and ran the real programs on one busy machine.

| Part | Finds |
| --- | --- |
| [Declared datasets](declared-datasets.md) and serving, through files, xarray and the command line | 17, five of them losses. Three showed that a first fix of serving refused what 0.4.0 served well, so it was redesigned. |
| The fixes of etcd, S3, keys and settings | 10, one of them a loss: a member of etcd that skipped entries acknowledged an append that the majority refused. |
| [Parity](parity.md), with about 1,000 faults of single objects | 7, two of them losses. Both lay outside the packs: in the time after an upgrade, and in a backup's stamps. |
| A recorded history on `13c10da4`: 52,092 calls, 52 faults, 87 damaged objects | No violation, and no failed call with the default timeout. The checker caught all 7 planted violations. |

The history did not cover real S3, hanging objects, many writers of the same cells, ensembles, leases, TLS, or load during an upgrade.

The testers also compared changed tests with their earlier form. One easing had let a real fault back in, a proxy's 416. Two stand, since parity
costs what they measure: `BulkLoad` allows 268 s in place of 180, and a run's archive may take six times its data in place of three.

## In 0.4.0

All testers were models that had written none of the code. Each ran the real programs, on one busy machine, for 20 to 55 minutes.

| Part | Code | Finds |
| --- | --- | --- |
| A recorded history | `5e7c3ae` | 4, one of them a loss |
| Clients and connectors | `5e7c3ae` | 15, most in the rules for restarts and cycles |
| The operator's tools | `5e7c3ae` | 8 |
| The fixes of etcd, storage and backups | `f838869` | 6 |
| The fixes of leases, holds, parts and dask | `6233bff`, `bdc5abb` | 4. Three more histories, of 312,000 calls and 60 faults, had no stale, torn, lost or late write. |
| The fixes of values, labels, files and serving | `3de9625` | 6, four of them caused by fixes |

A model that had written none of them compared the changed tests with their earlier form. It found three tests of grants that had been deleted by mistake, which are back.
Most scenarios still turn leases on, so the default is met by few of them, and by the simulator and the fault campaigns.

Each find has a file `bug-NAME.md`.

## Later searches

| Part | Code | Finds |
| --- | --- | --- |
| A recorded history: 141,000 calls, 93 faults | `732398ef` | 2 by aimed tests, one of them a loss. The record had no violation. |
| Clients and connectors | `732398ef` | 5, one of them a loss |
| The operator's tools | `732398ef` | 4 |
| The fixes of the archive | `6e018088` | 4 |
| Recorded histories: 813,000 calls, about 190 faults | `3ee173f4` to `2e489596` | 6. The records had no lost, stale or torn cell. |
| Clients and connectors, with their fixes | `3ee173f4` | 9, three of them losses |
| The operator's tools, with their fixes | `3ee173f4` | 8, two of them losses. Four rolling upgrades from 0.3.0, with 366,000 calls, had no lost, stale or torn cell. |
| The fixes of datasets, for ten minutes | `ee8bb860` | 2, both caused by fixes, and one a loss |
| The fixes of datasets, for a quarter of an hour | `b2c829a3` | 3, one of them a loss |

That tester's checkers were run again on `0498771e`, by the model that made the last fixes. Two records, of 111,032 calls under faults of nodes, disks, etcd and the archive, had no violation and no failed call.

## The last search before its release

| Part | Code | Finds |
| --- | --- | --- |
| Recorded histories: 791,480 calls, about 155 faults | `96600c57` to `4272c414` | 4 failures, two of them caused by the check before eviction. The records had no lost, stale or torn cell. |
| Clients and connectors | `96600c57` | 4, two of them losses |
| The operator's tools | `7079aafb` | 6, four of them losses, and five after a cluster had gone back. A rolling upgrade with 146,440 calls had no lost, stale or torn cell. |
| The fixes of clients and datasets | `f798b55a` to `2046d7e3` | 7, two of them losses, and four caused by fixes |
| The fixes of the core and the operator's tools | `e28451c4` to `2046d7e3` | 4, two of them caused by fixes, and one a loss. Two rolling upgrades from 0.3.0, with 193,816 calls, had no lost, stale or torn cell. |

No tester has tried to break the three fixes after `2046d7e3`: a read across a put-back, a large climatology in a cycle, and the direction of a series. The testers' scripts for them pass.

These are the results of the 791,480 calls, promise by promise. "Held" means that the runs exercised a promise, some only in part, and saw no violation.
They had no cluster that was put back, which is where the other testers broke B1, B2, B4 and B15.

| Result | Promises |
| --- | --- |
| Held | B1, B2, B3, B4, B5, B6, B7, B11, B12, B13, W1, W2, W3, W4, W5, W6, W10, W11, W13, W14, W22, R1, R2, R3, R4, R5, C1, C2, C3, C6, C7, C8, C10, C11, C16, C17, T1, T2, T3, T4, T5, T6, T8, D2, D5, D6, D7, D8, D9, N1, N6, N9, N10, N12, O1, O2, O3, O4, O6, O8, O9, O15, O16, O19, H1, V1, V5, V8, V11 |
| Broken | B14, W15, W19, R11, R12, O11 |
| Not checked | The other 180 |

What broke B14, R12 and O11 [while the archive was away](bugs/eviction-checks-hold-others-up.md) is still open, as is [one break of W19](bugs/first-load-behind-a-distant-archive.md). The others have fixes.

## The first history, promise by promise

This is from before the fixes, and so with leases. The promises are numbered by their kind: B for the brief, W for writes, R for reads, and so on.

```text
run checker              settings                                                 calls  faults  failed (unknown)  violations
1   machines.py          defaults                                               185,923   24      3 (0)*           0*
2   ranks.py             timeout 1.5 s, window 3 s, overlapping faults          110,783   24    415 (91)           0
3   ranks.py             defaults, two processes on one machine, clocks stopped 181,105   26      0                0
4   ranks.py             timeout 0.7 s, window 2 s, slow archive                 89,527   20  1,413 (520)          0
5   ranks.py             defaults, outages of 40 and 70 s                       199,737    4     60 (27)           0   (all with two etcd members paused)
6   crowds.py            default timeout, crowded steps overwritten              53,071   16      0                0
7   crowds.py            chunks of 4 steps, timeout 3 s, overlapping faults      63,737   23      2 (1)            0
8   record_and_check.py  default timeout, small disks, slow archive              32,184   21      0                0   (549 times the known weighted_reduction_fails_after_any_drop)
9   ranks.py             timeout 2 s, window 4 s, overlapping faults            148,772   26    294 (97)           0
    total                                                                     1,064,839  184  (faults include drains, rolling restarts and flush with evict)
* Besides, its `cycles` client was refused throughout, rightly, since 0.4.0 wants dates in cycles' names. The 3 were connects while all machines were off.
Left out: a run of 32,968 calls with 263 mismatches. Those that I read were all of drops of unwritten steps, which 0.4.0 spares as documented. Run 8 avoids such drops, and had none.
Planted violations were caught in every run. The added check of W2's deadline (runs 4, 5, 9) has no planted case.
New paths: 67,002 ranks' calls, 509,083 helped reads (nodes' counters). Also, with no record: 24 steps of 150 ranks with 8 to 64 MiB of memory (8 with a kill or pause),
all saved and right; and 7,161 reads of 147 arrays with land, of 13 types, against NumPy, none wrong.
Faults, many on the committer: kill, pause, stopped clock, power loss (one, all), cuts (both ways, one way, peers, etcd, writers), feigned crash, resets, loss, slow link,
empty and old disks, etcd killed, wiped, one or two paused, drain, rolling restart, flush and evict, clients paused and killed.

BROKEN
W2, and so B1, B4   late_write_after_restarts. In the record, 736 calls with unknown outcomes were whole or absent, and none of the 644 in runs 4, 5 and 9 was late.
T3, W14             missed_meeting_fails_every_write, failover_fails_wait_for_slow_rank. Otherwise no call failed under one node's fault with the default timeout.
R13, W20, W15       stopped_job_blocks_large_writes. Also W15: a collective call took 70 s with a timeout of 30 s in run 5 (probably the known calls_outlive_their_timeout),
                    and with full disks and no archive, writes failed after up to 13.7 s with a timeout of 4 s.
N5, N6              The known weighted_reduction_fails_after_any_drop, at 5e7c3ae. No wrong value.

HELD
B1, B4              In all runs, but for the find above
B2, B3, B6, B7, R1, W3   All runs
B5, O15             Flush and evict under load, and a final read after both in each run
B12, R3             Runs 1, 3, 6, 8 (stopped clocks, also with the machine's own readers). The scripts in stale/ were not run.
B13, O2, O6, O8     Empty and old disks, power loss of one and all (runs 1, 3, 4, 7, 8, 9)
O1, O3, O4          No failed call with one faulty node and the default timeout (runs 1, 3, 5, 6, 8). Delays not judged.
O9                  One member killed, paused or wiped; with two paused, calls failed honestly
O16, O19            No failed call in drains or rolling restarts with the default timeout
W1                  For the record's refused writes and edits. The known cases were not rerun.
W4, W5, W6 (boxes, strides, points), W10, W11, W13, W17, D2   Run 8, and W10 in runs 1 to 5 and 9
W8                  Cells only, in the comparison with NumPy
R2, R5              Sweeps, streams, helpers and crowds, all runs. Hedges are not counted apart.
C1, C2, C3 (without labels), C7, C8, C16, C17, C18 (while held)   Run 8: 2,670 reads in 206 snapshots
T1, T2              Runs 1 to 5, 8, 9, and the steps of 150 ranks
T4                  Cells only: 74 commits of tickets
N1, N3 (integers), N9, N10, N12   Run 8. The record does not show which reads used a layout.
H1, H2              Only just after one kill (run 8)

NOT CHECKED
B8 to B11, B14, B15; W7, W9, W12, W16, W18, W19, W21, W22; R4, R6 to R12, R14 to R17; C4 to C6, C9 to C15; T5 to T8; D1, D3 to D16; N2, N4, N7, N8, N11, N13, N14;
O5, O7, O10 to O14, O17, O18, O20 to O28; H3 to H7; all F, S, L, V, A, M and I.
```
