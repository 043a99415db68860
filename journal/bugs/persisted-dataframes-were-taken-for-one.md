# Two persisted copies of a dask dataframe were taken for one

**Found by** a tester, which was a model: `persisted_frames_are_taken_for_one`. 0.7.0 has it too.

**How it showed.** A dataframe of a cluster's cells was persisted, the cells were overwritten, and it was persisted again. The difference of the two copies was 0.

**Cause.** Persisted copies got new names only if their graph had layers, and a dataframe is an expression. So both copies kept their partitions under the same keys.

**Fix.** A dataframe that holds a handle is rebuilt under new keys once it has been persisted. Renaming it beforehand, like an array, would need
its keys, which it gets only when it is optimized.

**Cost.** Each dataframe that is persisted is searched for handles. No task is added.

**Test.** `test_dataframes_that_are_persisted_in_turn_stay_apart` in `tests/python/test_neighbours.py`. Dask's dataframes need pyarrow, which CI does not install,
so CI skips it. It was run by hand with pyarrow 27.
