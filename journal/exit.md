# Ending a process safely

## The problem

The wheel's `backup`, `restore` and `recover` often died at exit with SIGSEGV, and a checkout's build did not. The first guess
was OpenSSL's exit handler, running beside our threads. A backtrace did show that handler, but with all of our threads gone. There
were two separate faults, and the guess was right only for the second.

## A pointer of one allocator, freed by another

conda-forge's jemalloc 5.3.0 has no `aligned_alloc`. So the pool of read buffers came from glibc, and a static's destructor handed it to
jemalloc's `free`. That spoiled the thread's cache, and the next burst of frees crashed, which happened to be OpenSSL's. Only commands
that read files make the pool. With that wheel, 6 of 6 restores crashed.

The pool now comes from `posix_memalign` and is never freed. `tests/cluster/test_linking.py` checks that neither the command nor
a library of its own calls an allocator that its jemalloc lacks. The install stage runs that against the wheel.

## OpenSSL torn down under live threads

A Python program that had imported `ssl`, and called C's `exit` with eight streams open, crashed in 5 of 6 runs. With a slow exit handler
from another library it crashed in 6 of 6, and in 5 of 6 on a normal exit with daemon threads reading. Now none of 24 such runs does.

| Option | Why not, or why |
| --- | --- |
| Ask OpenSSL to register no exit handler | Done, but it works only if Upwell is the first to start OpenSSL. Python's `ssl` and `hashlib` often are. |
| Join our threads at exit | The program's own threads do TLS too, in blocking calls. A pool's thread may also be stuck in a name lookup. |
| Compile without static destructors | Only clang can, and it leaves OpenSSL's handler. |
| **Count the threads that are inside OpenSSL. An exit waits for them, and lets no more in.** | Chosen. No such call blocks, so the wait needs no timeout. It adds two atomic operations to each TLS read or write, whose cost was not measured. |

The `upwell` command has AWS's threads too, which cannot be held up in that way. It owns its process, so it flushes its output and runs
no exit handlers at all.

## Two copies of OpenSSL

s2n's CMake files prefer `libcrypto.a`, so the Debian build had a static libcrypto under the shared libssl. With conda-forge's 3.6.5 in place
of the system's 3.0, `upwell up` crashed at once. Naming the shared library to s2n needed no new build of it.
