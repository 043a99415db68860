# On dask.distributed, a handle that was scattered, lay behind a class or was made by a task gave old cells

All three are fixed, but for calls in which nothing names a cluster.

**Found by** a tester, which was a model: `scattered_handle_reads_old_cells`. 0.7.0 has all three.

**How it showed.** `client.submit(total, future)` on a scattered handle gave the sum from before an overwrite, while the earlier call's future lived.
So did a callable object whose method used a global handle.

**Cause.** [The search for handles](dask-did-not-see-every-handle.md) looked neither into classes nor behind futures, so dask took the second call for the first.

**Fix.** The search follows a class that is sent to the workers whole, which is one from `__main__` or from inside a function. `scatter` notes the keys of
what it sends if that holds a handle, and a future with such a key counts as one.

**Cost.** What is scattered is searched, and a process keeps those keys for life.

**A task that connects by itself** holds no handle, but it must name the package or a URL. So the search now counts a function that uses `upwell` or one of its calls, and any text that begins with `upwell://`.
It follows the attributes that a function names in the user's own modules and classes, and takes the result of each such task for a handle while its future lives. Such calls are no longer shared, and neither are those that take their results.

**What remains.** A task may read its URL from a file, take a future that another process has filled, or reach its handle through an installed package. And dask is not changed in a process that never connects:
xarray imports the package for anybody who opens a dataset, so to change dask on import, which we tried, would reach programs that use no cluster. Dask takes a repeated call of these for the earlier one while it holds that result.
`pure=False`, a new `delayed` call, or passing the handle itself avoids it. These ways out were weighed, and none was built:

- A future knows its result's type, but only once it has finished, and a dataset's type does not tell where its cells are. The answer would depend on timing.
- A worker could report that a task has read cells. But the client names the second call before the first need have run.
- Taking every call for impure once a process has connected would be right. It would also end dask's sharing for work that has nothing to do with a cluster, and repeat its side effects.

A first version of the test scattered a dataset without `cache=False`, and still got old cells. That is no call taken for another: dask asks for a
scattered array's data to measure it, and xarray keeps what it has loaded.

**Tests.** In `tests/python/test_neighbours.py`: `test_a_scattered_handle_is_read_afresh`, the last of `OPENINGS`, and `test_a_handle_that_a_task_has_made_is_read_afresh`. `test_a_url_that_a_task_reads_from_a_file_is_read_afresh` is expected to fail.
