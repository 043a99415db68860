# What a tester found in the speed work of 0.7.0

The tester was a model that wrote none of the code. It had 45 minutes on a very busy machine, and spent most of them waiting for it. As in [the round before](round-0.7.0.md), reading where two features meet gave every find.
All of them lie in the rules of steps and packings. It found nothing wrong in the notaries, the combiner, kept cells, the pool of pages or the vector code.

## Finds

Each repeated on a real cluster, and went away with its trigger left out.

| Find | Harm | When this was written |
| --- | --- | --- |
| Ranks each call `unpublish` and `resize`. The slow one's `resize` erases the quick one's tile of a late variable. | Loss | Fixed |
| A variable that is made between two calls of `unpublish` loses its tile. | Loss | Fixed, but not in an inner group |
| A late variable that never publishes takes every later restart for a second `unpublish`. | Two runs in a step, by plain use | Fixed |
| After a second crash, a write begins no step for the other variables. This showed in three ways. | Two runs in a published step | Fixed |
| The refusal's remedy, `keep_cells`, keeps the old cells of all later steps too. | Two runs in a published step | Fixed |
| Integers get their packing after some cells: before a `resize`, after one tile of each step, or in a transaction that writes one step. | Unwritten cells read as the offset | Open |
| A rerun's first tile empties the step of an imported variable that is packed with no marker. | Emptied cells read as a number | Open |

The tester then read [the fixes](../one-model-of-steps.md#a-second-unpublish), and found that they had brought three more faults. The first came from a change that it had suggested itself.

| After two calls of `unpublish` | Harm |
| --- | --- |
| The model takes the step by `resize`, writes it and publishes it. | A late variable shows the first rerun's cells beside the second's. |
| `keep_cells=True` is given at the doubted step, and a later step is then corrected in part. | That step loses its other cells. |
| A late variable is ordered otherwise, and the run has grown between the calls. | The model's `publish` is refused, though nobody has written that variable. |

So patches of this rule keep opening its neighbours. It needs a random test against a plain model that has late variables, inner groups and other orders.

## What held

Each ran on its own branch, before the branches were merged. The first three checkers caught the violations that were planted for them.

| Run | Size | Violations |
| --- | --- | --- |
| Seven machines and five seats. One to three seats are cut off from the nodes, while readers hear only a bench that has them. Also pauses, kills, lost answers to commits, and a false `drain --dead`. | 32 faults, 68,000 reads, of which 55,000 took held cells, 8,800 small writes and 500 collective ones | 0 |
| The recorded run of earlier rounds, on six machines with spare seats | 12 faults, 100,276 calls, 6,390 combined writes | 0 |
| Random types, coasts and boxes against NumPy, in threads and after a fork, with answers compared again later. Once each for the vector code, the pool's first version and kept cells. | 436 arrays, 25,000 reads | 0 |
| Kept cells against plain reads, after 23 kinds of change | 2,538 reads, of which 780 asked no node | 0 |
| An exact time after `float32` days, by a list, `resize`, tickets, ranks and files | 12 cases | 0. The upsert is refused. |
| netCDF's default fill in integers of two widths, imported together or appended | 10 cases | 0 |

## Changed tests

| Change | Verdict |
| --- | --- |
| `test_no_address_ever_gives_two_values_of_a_cell` answers the new refusal with its remedy. | As strict. It checks the same after every move, and allows only that one error. |
| The stories of notaries run with no spares, or expect more seats. | As strict for one bench. Larger panels have only `SpareNotaries.*`, Spin and the seeds. |
| The simulated operator gives `trust_log_through`. | Less strict at first: any hang of a minute got that restart. It now acts only if a node says that it waits to start, and only once the archive has lost objects for good. It still does not ask what the node waits for. |
| `DamagedEtcd::Flip` judges its damage after a write. | As strict. Only the set-up changed. |
| The simulator's rerunner, workload and disk, and the tests of attached files, mirrors, GRIB and late uploads | Stricter, or only added to. New draws give each seed another history. |

## Leads

- Not run: the merged tree, clients and nodes of 0.6.0 in an upgrade, panels of more than five seats, three copies, and the work on busy disks, failure verdicts and long turns.
- Not tried: the earlier fixes to series, GRIB, rights and mirrors, a site's own etcd, and reruns from C or Fortran.
- A float file's default fill is NaN if the series is imported at once. It stays 9.97e36 if a file of another type is appended later.
- Kept cells are copied from the caller's buffer after the read. A program whose threads read into one buffer could so spoil later reads. This was read, and not run.
- Only seven small writes ended in doubt in these runs, so the rarer paths of the combiner were mostly read, and not run.
