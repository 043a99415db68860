# A call from a destructor used freed memory

A tester, which was a model, found it in 0.3.0 (`languages/call_from_destructor_uses_freed_memory`). A global saved the
last step in its destructor, and 38 of 40 runs died.

**Cause.** `exit` had destroyed the thread's `thread_local`s, and the tables and regular expressions that the library
had made since the global.

**Fix.** The client never destroys those. `PerThread` frees a thread's values only when the thread ends by itself.

**Cost.** A few tables stay allocated at exit.

**Test.** `test_a_program_saves_its_last_step_in_a_destructor` in `tests/cluster/test_installed_tree.py`, which has
malloc overwrite what is freed.
