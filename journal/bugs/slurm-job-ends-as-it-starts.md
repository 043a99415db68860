# A Slurm job that ended as it started spoiled the next

**Found** by testers, which were models.

**How it showed.** After an early cancel, all users stayed suspended in later jobs. If the script's machine failed during `recover`, `in-use` stayed, for an etcd with no log.

**Cause.** The last flush noted the active users before the job had resumed any. The deputy started only with the nodes, and nothing said that a job had no writes yet.

**Fix.** The list of users stays until all are resumed. The deputy starts first. The file `unstarted` lets it, or a job on the same machines, remove the link.
A second SIGTERM no longer ends the early flush. It costs nothing.

**Tests.** `test_jobs_that_end_as_they_start_leave_the_arrays_and_users_to_the_next` and `test_a_job_whose_script_fails_amid_its_recovery_leaves_the_directory_usable`.
