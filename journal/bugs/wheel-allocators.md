# The wheel's `backup` and `restore` crashed at exit

A tester, which was a model, found it in 0.3.0 (`tools/wheel_backup_segfaults`).

**Cause.** A pool of buffers came from glibc's `aligned_alloc`, and went to the `free` of a jemalloc that lacks it.

**Fix.** The pool comes from `posix_memalign`, and is never freed. [Ending a process safely](../exit.md) has the wrong
first guess, and the runs with a wheel.

**Test.** `test_jemalloc_has_every_allocator_whose_memory_it_is_given_to_free` in `tests/cluster/test_linking.py`.
