# Leaning on dask and xarray

**Persisted copies.** Dask takes tasks of one name for the same, and `persist` keeps names. So after a write, the opened
variable gave the persisted cells on `distributed`, and `original - persisted` was zero on any scheduler. An optimizer
must keep the output's names, and a scheduler's plug-in cannot serve two values for one key, so neither can mend it.
`dask.graph_manipulation.clone` renames every task, which is more than is needed. `persist` is wrapped
instead, and adds one layer of new names to results that come from a cluster. Replacing the name missed programs that had said
`from dask import persist`, and rebinding it in every module would miss closures and locals. So the function gets new code.

**Overlapping computations.** Dask empties its global callbacks while a computation runs, and the last to end puts back
what it found. Registering again would still hide ours from the second computation. So `local_callbacks` is wrapped.

**Private names.** Names for each opening came from patching `_get_mtime`, and now come from the chunk manager's
`from_array`. All else that is private sits behind `only_for_speed`. To check it, 19 names, private or undocumented, were each
renamed throughout copies of dask, distributed and xarray, and a dataset was opened, selected, reduced, streamed and
stored. Storing times and packed numbers still needs `conventions.encode_cf_variable` and its inverse.

**`atomic=False`.** Data that reads its own target goes in one commit. Swapping a snapshot into a finished graph would have no limit on
size, but would have to find every handle in it, and one that it missed would give wrong cells.
