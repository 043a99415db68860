# On dask.distributed, a handle that was scattered, lay behind a class or was made by a task gave old cells

The first two are fixed. The third is open.

**Found by** a tester, which was a model: `scattered_handle_reads_old_cells`. 0.7.0 has all three.

**How it showed.** `client.submit(total, future)` on a scattered handle gave the sum from before an overwrite, while the earlier call's future lived.
So did a callable object whose method used a global handle.

**Cause.** [The search for handles](dask-did-not-see-every-handle.md) looked neither into classes nor behind futures, so dask took the second call for the first.

**Fix.** The search follows a class that is sent to the workers whole, which is one from `__main__` or from inside a function. `scatter` notes the keys of
what it sends if that holds a handle, and a future with such a key counts as one.

**Cost.** What is scattered is searched, and a process keeps those keys for life.

**What remains.** A task that connects or opens a URL by itself holds only text. A future that a task has filled, or that another process has scattered, does not say what it holds.
Nor is a handle seen in an importable class or in another module's attribute. Dask takes a repeated call of these for the earlier one while it holds that result.
`pure=False`, a new `delayed` call, or passing the handle itself avoids it. These ways out were weighed, and none was built:

- A future knows its result's type, but only once it has finished, and a dataset's type does not tell where its cells are. The answer would depend on timing.
- A worker could report that a task has read cells. But the client names the second call before the first need have run.
- Taking every call for impure once a process has connected would be right. It would also end dask's sharing for work that has nothing to do with a cluster, and repeat its side effects.

A first version of the test scattered a dataset without `cache=False`, and still got old cells. That is no call taken for another: dask asks for a
scattered array's data to measure it, and xarray keeps what it has loaded.

**Tests.** In `tests/python/test_neighbours.py`: `test_a_scattered_handle_is_read_afresh`, the last of `OPENINGS`, and `test_a_handle_that_a_task_has_made_is_read_afresh`, which is expected to fail.
