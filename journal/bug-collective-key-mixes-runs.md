# A collective write mixed two runs, or failed unseen

**Found** in 0.3.0 by testers, which were models: `collective_key_mixes_killed_run`, `collective_key_shared_by_two_members`,
`unwaited_failure_python_exit` and `unwaited_failure_fortran_close`.

**How it showed.** A job that was started again under its key completed a step of the killed one. A program whose last part failed exited with 0.

**Cause.** A write's id came from its key and its number alone. Only a wait looked at a part's outcome.

**Fix.** Ranks [meet once](collective-runs.md), which costs a commit and names their run. A failure that nobody waited for is raised when
the writer is closed, or ends the program with status 1.

A meeting's id also holds what the launcher's environment says of the job and its step, so ranks of two launches never meet. The cost is that
one run's ranks must be started together, unless their key is broadcast. `test_ranks_meet_only_those_of_their_own_launch` sets those
variables itself, and no real launcher was tried.

**Still open:** `collective_key_shared_by_two_members`, where no launcher tells the jobs apart. Two jobs use one key, against the manual, and rank 0 of one and rank 1 of the other
meet and write before any other rank has started. Their messages are exactly those of one job with two ranks, which must succeed, so no rule
in the cluster can refuse them. Holding the meeting open for a while would only move the limit. A key from a communicator is never shared.

**Tests.** `test_a_key_that_is_used_again_never_mixes_two_runs` and `test_a_failure_that_nobody_waited_for_fails_the_program` in
`tests/python/test_collective.py`, which also has the open case as a test that is expected to fail.
`test_a_c_program_fails_if_a_commit_that_it_never_waited_for_does` in `tests/cluster/test_installed_tree.py` has the calls that Fortran makes.
