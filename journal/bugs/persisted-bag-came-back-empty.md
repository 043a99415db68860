# A persisted dask bag that read a handle was empty from its second use on

**Found by** a tester, which was a model: `persisted_bag_comes_back_empty`.

**How it showed.** `db.from_sequence(range(4)).map(lambda i: array[i].sum()).persist()` summed to 16, and then to 0, with no error.
It came with [the wider search for handles](dask-did-not-see-every-handle.md), which sees closures. The same script is right with 0.7.0.

**Cause.** A persisted copy gets new names from one more task behind each partition. A bag's optimizer fuses a chain of tasks, and lets all
but the last give iterators in place of lists. The last was now ours, so an iterator was persisted, and the first use emptied it.

**Fix.** For a bag, the renaming task takes a second input, an empty one that all partitions share. Dask fuses only tasks with one input, so
the bag's own last task stays the last of its chain.

**Options, judged by reading dask.** An alias is fused like any task. Ending in `list` would change a partition that is an array or a dataframe.
Ending in dask's `reify` makes lists only of iterators, while the optimizer drops `list` around any iterable.

**Cost.** One more small task for each partition of such a bag.

**Looking for more.** 29 kinds of bag, delayed value and dataframe were persisted and used again, with a handle and with a NumPy array in its place,
on threads and on `distributed`. All agree.

**Test.** `test_a_persisted_bag_can_be_used_again` in `tests/python/test_neighbours.py`.
