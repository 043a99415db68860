# A task whose array had been deleted shut down its dask worker

**Found by** a model that fixed other bugs, which left it as a lead.

**How it showed.** An array was deleted while its task waited. The worker's process ended, and the task had no result after 20 s.

**Cause.** Unpickling a handle opens the array, and dask takes a failure to load a task for a broken worker.

**Fix.** Such a handle loads, and raises `NotFound` when it is used. It is not cached, so the same pickle works again after a revert.

**Left.** The handle of a snapshot that has ended still raises as it is loaded, and so does any whose cluster cannot be reached.

**Test.** `test_a_pickle_of_a_deleted_array_fails_only_when_it_is_used` in `tests/python/arrays/test_processes.py`. The test before it now expects its error from the read.
