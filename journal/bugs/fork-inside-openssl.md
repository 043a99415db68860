# A forked child hung in OpenSSL

A tester, which was a model, found it in 0.7.0 (`review/forked_child_hangs_in_openssl`). With TLS, a process forked while
another of its threads connected. Within some 70 forks, a child's first read hung for ever, past its timeout.

**Cause.** The child inherited a lock of OpenSSL from a thread that it did not have. Upwell counted the threads inside
OpenSSL, but only an exit waited for them.

**Fix.** A fork waits for them too, and holds new ones up. Its handler runs after that of the client's own locks, whose
holders may enter OpenSSL, and before that of the pool of pages, which threads inside OpenSSL use. OpenSSL also takes
locks when a thread ends, to free its state. A thread now does that itself, while it is counted.

**Cost.** A fork may wait for one handshake, or for 256 KiB to be encrypted. Where OpenSSL is a shared library, other
libraries in the process can still hold its locks.

**Test.** `OpenSslUse.IsNeverUnderWayInAForkedChild` in `base_test`.
