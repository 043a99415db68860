# A local cluster was given another cluster's credentials

A tester, which was a model, found it in 0.3.0 (`tools/local_cluster_ignores_own_credentials`). Inside a job,
`local_cluster()` could not connect to what it had started.

**Cause.** `UPWELL_CREDENTIALS` came before the local cluster's own.

**Fix.** They are passed over if they are known to be for another cluster: if `up` inherited them, or if their
authority differs.

**Test.** `test_a_cluster_inside_a_job_uses_its_own_credentials_and_the_home` in `tests/python/arrays/test_local.py`.
