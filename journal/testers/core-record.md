# The core: a record of calls under faults

The scripts are in `journal/testers/core-record` of commit `5317a989`.

The tester was a model. It tested f0f97230 for about 45 minutes.

No fault gave a lost, stale or torn cell, in 980,859 calls under 256 faults. All ten finds need no fault, and came from reading the code.
Each script gave 1 at least twice, and 0 with `control`. Its docstring has the cause. No fix was built.

## Finds, worst first

| Script | What happens | Trigger | Promises |
| --- | --- | --- | --- |
| weights_go_to_other_cells | Up to 96% of weighted means over time are wrong. | Plain use: time is not the first dimension, and a chunk holds one selected step. | N2, N4, N5, N7 |
| last_step_of_a_late_variable_is_the_one_before | A write to `-1` overwrites the last hour. | The commit grows the run, but does not name the late variable. | T13, W4 |
| resize_with_labels_takes_the_step_of_its_ticket | Hour 1's cells are published under hour 2. | A ticket labels its step, and its commit adds the next. A refusal would be right too. | T12 or T13 |
| reduction_unpacks_new_cells_with_the_old_scale | A mean of 10 reads as 1, 100 or -494.5. | A transaction changes cells and their attributes meanwhile. | N1, W4 |
| weights_are_matched_to_labels_of_another_version | A mask selects the other hemisphere. | A transaction changes cells and their labels meanwhile. | N1, N5 |
| weights_opened_at_another_node_are_of_another_version | Cells and weights are of two commits. | Their handles came by two addresses of one cluster. | N6 |
| undo_of_a_few_cells_copies_the_whole_array | Reverting eight cells fills the journals, and fails. | A strided overwrite of an array that exceeds the disks. | U1 |
| one_new_series_blocks_a_revert | 299 new chunks count as over a million. | A first write to a part of many steps. | U1, U11 |
| sums_of_packed_chunks_depend_on_the_partition | The last bits differ. | Default chunks and codec. | N4 |
| rounding_changes_what_is_missing | Markers and limits are not spared. | Odd forms of those attributes. | W28 |

## The checker

`checker_features.py` needs root, `ip`, `nft` and `unshare`. It caught its nine planted violations in every run.
It excuses nothing, so it often exits with 1 until the first find is fixed. It steers round one known bug, by refreshing handles after a revert has shrunk an array.

Its faults are kills, pauses, cuts, restarts, old and empty disks, kills and pauses of etcd, a kill of everything, evictions, and lost, late and doubled datagrams (2.7 million late copies).
Handoffs, changes of copies, etcd's old disks and rank 8 came with seed 4, and purges with seed 5. So the earlier seeds now draw other calls. With three copies, two nodes fail at once.

| Options | Calls | Faults | Violations |
| --- | --- | --- | --- |
| `--seconds 25 --small --faults tiers,datagrams` | 9,199 | 4 | 0 |
| `--seed 2 --seconds 170` | 93,275 | 27 | 3 |
| `--seed 3 --seconds 170 --copies 3 --small` | 93,639 | 21 | 1 |
| `--seed 4 --seconds 200 --small` | 109,298 | 32 | 0 |
| `--seed 5 --seconds 240 --copies 3` | 118,989 | 33 | 0 |
| `--seed 6 --seconds 200 --small --archive-rate 2MiB/s --mixers 6` | 93,554 | 30 | 0 |
| `--seed 7 --seconds 420 --small --mixers 4` | 203,588 | 59 | 7 |

All 11 violations are weighted reductions of arrays whose time is not first, as in the first find. No call failed, and the longest took 18 s.

An earlier tester's checkers, which have separate machines, stopped clocks and power cuts, passed too, with their excuses for known bugs:

| Checker | Settings | Calls | Faults |
| --- | --- | --- | --- |
| machines, seed 911 | Defaults | 121,517 | 14 |
| machines, 912 | Three copies | 66,479 | 9 |
| undo, 913 | Overlapping faults, and a timeout of 1.5 s, with which 104 calls failed | 40,176 | 15 |
| record, 914 | Small tiers | 31,145 | 12 |

Single probes also held: 433 arrays of hard bit patterns, sweeps of regions in 32 MiB of memory, reverts of 80 MiB with a layout, lengths of 2^40,
a reduction of 270,000 chunks (also through `open_archive`), and a ticket held over three joins and a drain.
Of 1,186 reductions compared with xarray, nine differed. The two that were looked at, one of each kind, seem to be xarray's own integer overflows.

## Promises

"Held" means that these runs met it and showed no breach, and not that each clause was tried. Those not listed were not checked.

| Section | Held | Broken |
| --- | --- | --- |
| The brief and the goals | B1 to B7, B11 to B14 | |
| Writes, transactions and errors | W1 to W3, W5, W6, W8, W10, W11, W13, W14, W22, W23, W26, W27 | W4 (as reductions and `-1` see it), W28 |
| Reads, read-ahead and prefetch | R1 to R5 | |
| Notaries | Q1 to Q4 | |
| Steps, cycles, retention and snapshots | C1, C3, C7, C8, C16, C17, C25 | |
| History and undo | U2, U5, U7, U10, U12 | U1, U11 |
| Collective writes and tickets | T1 to T6 | T12, T13 |
| Datasets and xarray | D2, for appends | |
| Reductions and second layouts | N9 to N12, N14 | N1, N2, N4 to N7 |
| Two copies or three | K1 and K2 without racks, K4 | |
| Members of etcd; parity; backup | Only that cells stayed right | |
| All other sections | Not checked | |

## Leads

1. Over 32 scattered corrections should make a revert copy their hull, as a stride does. Such a revert may also hold up other writers while it fills the journals.
2. `Unarchived::Segment::Add` shares a geometry between commits if the shapes are equal, though their sources may differ.
3. `UncoverLost` looks only at a layout's own pieces. After `lost --accept` on the array, a series may give cells for which a map raises `DataLoss`.
4. The weights of `.upwell.mean` have no guard against a restart, as its cells have.
5. Not tried: C, C++ and Fortran, which share `FoldAs`; users and revocations under late datagrams; S3.
