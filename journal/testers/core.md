# The core and its native clients

The scripts are in `journal/testers/core` of commit `5317a989`.

The tester was a model. It tested 49df8c57 for about 35 minutes.

No fault gave a lost, stale or torn cell. All twelve finds need no fault, and came from reading the code. Most lie where parts of one commit meet growth or a restart.
Each script gave 1 twice, and 0 with `control`. Its docstring has the cause. No fix was built.

## Finds, worst first

Only the first is new since 0.5.0.

| Script | What happens | Trigger | Promises |
| --- | --- | --- | --- |
| rounded_array_with_a_valid_range_cannot_be_reverted | An overwrite cannot be undone. | The array has `keep_bits` and a valid limit. | U1, U7 |
| last_step_after_a_restart_is_another_step | The old run's cells are published, and the new ones are overwritten. | A loop that adds a step and writes `-1` restarts. | W4, C3 |
| slice_of_a_step_that_another_part_adds_is_lost | Acknowledged tiles are not stored. | A rank writes `step:step + 1`, and only another adds the step. | T1, W4 |
| ticket_for_a_new_step_overwrites_anothers_append | A published step gets another hour's cells. | Another client appends before the tickets commit. | T12, W11 |
| ticket_writes_the_last_step_and_its_commit_adds_one | The step before is overwritten. This may be meant, but the manual promises a refusal. | A ticket writes `-1` without a resize. | docs/cycles.md |
| parts_of_one_commit_differ_on_the_last_step | One commit changes half of each of two steps. | An append comes between two ranks' writes to `-1`. | T1, W10 |
| collective_part_outlives_a_restart | Hour 12's cells are published as hour 9. | A restart or revert comes while a rank is slow. | T12, U8 |
| assignment_compares_an_outdated_packing | 10.0 is stored as 1.0. | The handle is older than a change of packing. | docs/python.md |
| c_parts_append_one_step_with_two_times | A tile is published under another rank's time. | Two ranks append, and their clocks differ. | T12 |
| stored_weights_fail_while_the_run_grows | A reduction raises `ValueError`. | The model appends meanwhile. | N6 |
| running_rank_cannot_restart_before_the_window | Every try raises `Dropped`. | A model rolls back without exiting. | C22 |
| tickets_of_two_steps_commit_only_in_order | The commit is refused. | The later step's ticket comes first. | T4 |

## What was run

`checker_runs.py` is new. It mixes restarts, late variables, windows, widening, tickets, collective writes and reverts with layouts, open streams, snapshots, moments and reads that race each call.
It caught the lost writes of `PLANT=1`. It allows any refusal that changes nothing, and does not judge the times of an append. Two more runs ended by its own mistakes, and are not counted.

The faults were kills, pauses, cuts, restarts, power cuts, old and empty disks, the same for etcd, handoffs, changes of copies, evictions, and lost, late and doubled datagrams (383,510 late copies).
The machine was heavily loaded, so the counts are low.

| Checker | Calls | Faults | Violations |
| --- | --- | --- | --- |
| `checker_runs.py 4 330` | 688 changes, 44,929 reads | 30 | 0 |
| `checker_runs.py 5 300 2 tiers,kill,datagrams,restart`, with `TINY=1` | 218 changes, 18,753 reads | 22 | 0 |
| `core-record/checker_features.py --seed 8101 --seconds 240 --small` | 55,977 | 31 | 0 |
| The checker of separate machines, seed 84, on three machines | 32,468 | 8 | 0 |
| `clients/checker_mpi.py 81 120` | 451 confirmed steps, 3,685 read | 17 | 0 |
| `clients/checker_cpp.py 82 90` | 41,313 | 9 | 0 |
| `clients/checker_loaders.py 83 60` | 304 samples, 6 rewrites | | 0 |

Single probes held too. Ten kinds of array with a layout read rightly in snapshots, moments, a backup and a restored copy. So did an attached array with a layout after an append.
22 reverts of scattered writes over 9,600 chunks or more were right. Of 40 forked children that shared ten collectives, none had a write acknowledged and lost.

## Promises

"Held" means that these runs met it and showed no breach, and not that each clause was tried. The broken ones held but for the finds above. Those not listed were not checked.

| Section | Held | Broken |
| --- | --- | --- |
| The brief and the goals | B1 to B7, B11 to B14 | |
| Writes, transactions and errors | W1 to W3, W5, W6, W8, W13, W14, W22, W23, W26, W27 | W4, W10, W11 |
| Reads and notaries | R1 to R3, R5, Q1 to Q4 | |
| Steps and snapshots | C1, C7, C8, C10, C16, C17, C25 | C3, C22 |
| History and undo | U2, U5, U10, U12 | U1, U7, U8 |
| Collective writes and tickets | T2, T3, T5, T6 | T1, T4, T12 |
| Reductions and second layouts | N1, N2, N9 to N12, N14 | N6 |

## Leads

1. After a restart from before the window, a C `append` gave an expired step the time of the next one, so the times were 0, 12, 12, 18 (seen once).
2. In C, `append`, `wait` and another `append` in one transaction are planned out of order, and refused (seen once).
3. `part.resize(array, time=n)` keeps `n` uncopied, so a 0-d array that changes later changes the step (seen once).
4. A transaction that sets `missing_value` writes its own masked cells as zero, where a later assignment writes the marker (seen once).
5. Stored weights without labels go by the selection's order once their length differs from the array's.
6. A rank in C whose plan meets `kShapeChanged` does not give the write up, so the others should wait for their timeout (not run).
7. These were not tried: three copies from the start, S3, users' rights, clients of 0.5.0, and real PyTorch.
