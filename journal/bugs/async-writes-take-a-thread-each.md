# Asynchronous writes to the start of an array took a thread each

**Found** in the work on 0.4.0 by a tester, which was a model. It came with [another fix](async-dates-are-not-compared.md), and was never released.

**How it showed.** 3,000 calls of `WriteAsync` for the first cells of a plain 1-d array started hundreds of threads. Under `ulimit -v` the program aborted.

**Cause.** Any such write might give a group its first dates, and comparing those blocks. Whether the array holds dates was asked only on the new thread.

**Fix.** The caller asks that first, which takes no I/O. If a thread is needed and cannot start, the callback gets `Unavailable`. It costs nothing.

**Left.** A write of a coordinate's first two dates still takes a thread, as do a rename and the publishing of a first step.

**Test.** `test_asynchronous_writes_to_the_start_of_an_array_share_a_thread`.
