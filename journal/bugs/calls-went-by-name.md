# A call went from a handle to a name, and took another's data

**Found** by testers, which were models, in 0.5.0.

| How it showed | Cause | Fix |
| --- | --- | --- |
| During a rename, `drop` and `warm` by date used another group's dates. Python's check of labels had a copy of the mistake. | The coordinate was opened by name. | One `FindCoordinate` goes up by ids, and checks that each group holds the one below. |
| A weighted reduction, or an array's `retain`, raised `NotFound` during a rename. | A snapshot and a listing went by name. | The first tries again while both arrays exist. The second takes a reference, as do C's `drop` and `upwell delete`. |
| A C or Fortran transaction took an array of a copied cluster, and overwrote the original. | It kept only the id. | It compares the clusters' ids and lives. |
| `attrs.get` and `in` said "absent" for a handle whose array was gone. | `NotFound` is a `KeyError`, which `Mapping` catches. | They raise it. |
| An array that appeared during `open` came as a `Group`. | The second answer was taken for a group. | It looks at that answer. |

**Cost.** Finding an array's coordinate takes two more requests for each group on the way. On a busy machine, in turn with 0.5.0 and three times each, a tiny write of labelled values took 28 to 44 ms, against 26 to 37.

**Tests.** The last four of `tests/python/arrays/test_handles.py`, and `test_a_transaction_takes_only_handles_of_its_own_cluster`.
