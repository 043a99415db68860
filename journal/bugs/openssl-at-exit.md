# With TLS, programs crashed at exit

A tester, which was a model, found it in 0.3.0 (`languages/tls_reader_segfaults_at_exit`,
`tls_write_from_destructor_crashes`). Half of the runs of a Fortran reader died, and every write from a destructor did.

**Cause.** OpenSSL's exit handler freed its tables while Upwell's threads, or the program's destructors, still used
them.

**Fix.** OpenSSL is asked to register no handler. In case another library started it first, an exit waits for the
threads that are inside it. [Ending a process safely](../exit.md) has the options and the cost.

**Tests.** `test_a_program_may_exit_amid_encrypted_reads` in `tests/cluster/test_client_process.py`, and
`test_a_program_saves_its_last_step_in_a_destructor` in `tests/cluster/test_installed_tree.py`.
