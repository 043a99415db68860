# A collective write mixed two runs, or failed unseen

**Found** in 0.3.0 by testers, which were models: `collective_key_mixes_killed_run`, `collective_key_shared_by_two_members`,
`unwaited_failure_python_exit` and `unwaited_failure_fortran_close`.

**How it showed.** A job that was started again under its key completed a step of the killed one. A program whose last part failed exited with 0.

**Cause.** A write's id came from its key and its number alone. Only a wait looked at a part's outcome.

**Fix.** Ranks [meet once](../collective-runs.md), which costs a commit and names their run. A failure that nobody waited for is raised when
the writer is closed, or ends the program with status 1.

A meeting's id also holds what the launcher's environment says of the job and its step, so ranks of two launches never meet. The cost is that
one run's ranks must be started together, unless their key is broadcast. `test_ranks_meet_only_those_of_their_own_launch` sets those
variables itself, and no real launcher was tried.

**Two jobs that no launcher tells apart** (`collective_key_shared_by_two_members`). Rank 0 of one and rank 1 of the other met and wrote before any other rank had started.
Their messages are exactly those of one job with two ranks, so 0.4.0 held that nothing could refuse them. But the key can: two jobs share one only if somebody chose it.
Without a launcher, a chosen key now joins only the ranks of one process, whose identity goes into the meeting's id. Ranks in several processes need an issued key.

| Who issues a key | Verdict |
| --- | --- |
| The cluster, in its log | It could not tell two jobs that were handed one key apart either, and a key that expired would fail a job that waits in a queue. `upwell_new_key` takes no cluster, so programs that follow 0.4.0's manual would break. |
| **The library: 12 random letters, and 4 that check them** | Chosen. A chosen key passes for one only if it has 16 letters, and then once in 15 million times. |

A rank cannot know whether the others will turn up in its own process. So it is refused only when its `timeout` ends, with a message that names the call. torchrun's default
name for a run is "none", which no longer counts as a name. The elements of an LSF job array share one id, so their index is part of the name. Two programs inside one batch job, and two jobs that are handed one issued key, are still told apart only once a rank comes twice.

**Tests.** `test_a_key_that_is_used_again_never_mixes_two_runs` and `test_a_failure_that_nobody_waited_for_fails_the_program` in
`tests/python/writers/test_collective.py`, which also has `test_a_chosen_key_joins_no_two_processes`. That replaces a test whose two jobs were one process, and so are now rightly one job.
`test_a_c_program_fails_if_a_commit_that_it_never_waited_for_does` in `tests/cluster/test_installed_tree.py` has the calls that Fortran makes.
