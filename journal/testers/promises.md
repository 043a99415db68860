# The core's promises under faults

The scripts are in `journal/testers/promises` of commit `5317a989`.

A model wrote this. It tested 2028dc99 for about 35 minutes.

With `upwell etcd`, no run lost an acknowledged write or gave a torn read. But a commit that a retry had confirmed was lost. All six finds take several faults together.
Each script gave 1 at least twice, and 0 with `control`. Its docstring has the cause.

## Finds, worst first

| Script | What happens | Trigger | Promises |
| --- | --- | --- | --- |
| old_disk_undoes_a_commit_that_was_confirmed | A ticket's retry says "committed already" and a reader sees the cells, but they are then lost. A sound node can no longer start. | One of three machines is down, the archive is away, and another goes back to a snapshot at a power cut. | T6, Q2 |
| one_old_disk_ends_a_sites_own_etcd | Acknowledged writes leave the log, and all nodes stop and say so. | The site runs plain etcd. One member goes back to a snapshot, and starts beside one that had lagged. | B1, O9 |
| two_clones_outvote_a_paused_notary | Reads are stale. | All three notaries are paused with their clocks, and only two are cloned. | B4, B6, B12, R3 |
| power_cut_in_two_stages_stops_overwrites | Overwrites fail with all machines but one back. 0.5.0 passes. This is the likeliest of the six. | One of three machines fails 5 s before the power cut, and another stays away. | O8 |
| status_spares_a_machine_that_commits_need | `status` says that any one machine may fail. One does, and writes fail. | There are three machines, and the archive is away. | K8, B15 |
| three_machines_up_acknowledge_nothing | Writes fail although three machines are up. | The archive is away, one of four machines is down, and another reboots. | O11 |

The checker met the first find with plain writes. Readers saw a write, it was undone, and its call then failed with `Unavailable`, which breaks W1 too.

## What was run

`checker_site.py` is new. It excuses nothing, and caught its four planted violations in every run. Its mode `upgrade` needs UPWELL_OLD to name a built 0.5.0.

| Arguments | Rounds | Calls | Result |
| --- | --- | --- | --- |
| `snapshots 2 240` | 6 | 25,428 | The five rounds with the archive held. The sixth gave the first find. |
| `snapshots 4 200 5`, with KEEP_ARCHIVE | 6 | 15,974 | It held, and no call failed. |
| `pulses 2 200` | 22 | 35,393 | The same. |
| `own-etcd 1 130` | 21 | 15,619 | The same. |
| `upgrade 1 400` | 16 | 33,948 | The same. |
| `upgrade 3 420 5`, with etcd 3.5.16 | 20 | 34,294 | The same. |
| `own-snapshots 2 40`, with KEEP_ARCHIVE | 1 | 2,173 | It gave the second find. |

Earlier testers' checkers ran too. `earlier_checkers.patch` removes their excuses for known bugs, gives ranks an issued key, and has the upgrade include etcd and stopped clocks.
Each run in this table caught all of its planted violations, except that `succession` plants none.

| Checker and options | Faults | Calls | Result |
| --- | --- | --- | --- |
| `machines --defaults --seed 601` | 27 | 259,762 | It held. Six connects failed while all nodes were down. |
| `machines --seed 602 --old $UPWELL_OLD --shape 1,1,1` | 16 | 138,415 | It held, and no call failed. Clients of 0.5.0 made 28,212 of them. |
| `machines --seed 603 --shape 1,1,1,1,1`, with CHECKED_ETCD=5 | 18 | 179,980 | It held with three copies. Twelve connects failed while all was down. |
| `machines --seed 609 --shape 1,1,1 --outages 8` | 11 | 76,484 | It held, and no call failed. |
| `features --seed 605 --seconds 150` | 17 | 61,298 | It held under 552,976 late copies of datagrams. |
| `record --seed 606 --seconds 150 --timeout 1.5 --noise` | 18 | 39,292 | It held. With that timeout 135 calls failed. |
| `undo --seed 604 --seconds 150` | 21 | 59,386 | No answer was wrong. It reported one refused revert; see the leads. |
| `labels 61 60` | Paused clients | | It held. |
| `succession 61 3 300` | 18 | 13,607 | It held, and no call failed. |
| `succession 62 5 200`, with etcd 3.5.16 | 10 | 9,481 | The same. |

The lists of `--faults` had kills, power cuts, pauses with and without stopped clocks, cuts, old and empty disks, and damage to the archive, to disks and to etcd.
`checker_founding.py` held in its four cases. `checker_errors_without_archive.py` held for 21 kinds of change: only `OutcomeUnknown` left an effect.

One run showed nothing: `record --seed 607` on three machines, with `--archive-latency 700ms --archive-rate 1MiB/s`. After a pause that stopped one node's clock, that node could not read the archive, 13 calls failed, and the run had no final read.
The throttle's bookings are shared between the processes of a host, whose clocks the harness had set apart, so the harness is the likely cause. With plain pauses, those settings held for 7 faults and 8,717 calls.

## Promises

"Held" means that these runs met it and showed no breach, and not that each clause was tried. The broken ones held but for the finds above. Those not listed were not checked.

| Section | Held | Broken |
| --- | --- | --- |
| The brief and the goals | B2, B3, B5, B7, B11, B13, B14 | B1, B4, B6, B12, B15 |
| Writes, transactions and errors | W2 to W6, W8, W10, W11, W13, W14, W18, W22, W23, W26, W27 | W1 |
| Reads, read-ahead and prefetch | R1, R2, R4, R5 | R3 |
| Notaries | Q1, Q3, Q4 | Q2 |
| Steps, cycles, retention and snapshots | C1, C3, C7, C8, C10, C11, C16, C17, C20, C25 | |
| History and undo | U2, U5 to U8, U10, U12 | |
| Collective writes and tickets | T1 to T5 | T6 |
| Datasets; reductions and second layouts | Only that values and labels were right | |
| Operations | O1, O3, O4, O6, O7, O12, O15, O16, O19 | O8, O9, O11 |
| Two copies or three | K1 and K2 without racks, K4 | K8 |
| Members of etcd | E1, E2, E5, E7, E8, E11 | |
| Parity in the archive | P1 and P2 for packs, P10 | |
| Backup, repair and recovery | V1 and V5 for cells, V18 | |
| Installation and the upgrade | I6 and I8, from 0.5.0 | |
| All other sections | Not checked | |

## Leads

1. The refused revert of `undo` would have had to give a dataset back to the name from which an earlier revert took it, after it had been written. The manual allows a refusal then, and the model does not know that rule. But the error says that the name "was in" the other one "at that moment", which is untrue of the moment asked for.
2. Any batch that only two machines have read may keep a sound node from starting after one old disk, even with the archive there.
3. The panel of two in the fourth find should also arise when one machine blocks UDP. With three copies, a panel of four with two machines away should wait likewise.
4. Reads that take a temporary snapshot need a commit, so they may fail while the archive and one of three machines are away.
5. These were not tried: S3, racks, a full archive beside a dead machine, machines that go back with their memory, and the same damage in two members' last batch.
