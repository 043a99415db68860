# A cluster that had changed nothing could not be recovered

**Found** on 0.3.0 by a tester, which was a model (`operator/slurm_directory_unusable_after_job_that_wrote_nothing`).

**How it showed.** After a Slurm job with a mistyped command, no later job on that directory could start.

**Cause.** The archive had the first cluster's marker, but a flush with no change stored no recovery point. So `recover` had
nothing to start from, and a new cluster refused the archive.

**Fix.** The founding counts as a change, so the first flush or checkpoint stores a point. The script flushes as soon as its
cluster is up, and keeps `in-use` from the moment that nodes run.

**Cost.** One more checkpoint in a new cluster.

**Test.** `test_a_job_that_wrote_nothing_leaves_its_directory_usable`.
