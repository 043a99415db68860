# With one machine dead, a Slurm job could not archive its writes

**Found** from a lead of a tester, which was a model, and by another tester at the same time.

**How it showed.** A job lost one of its first three machines and went on. When it was cancelled, its flush never began, and its newest writes stayed
on scratch disks. Only a job on exactly the same machines could get them back, and Slurm cannot start that while one is dead. If those disks had been wiped, such
a job waited for minutes and gave no reason.

**Cause.** A cancel restarts etcd's members, and [two wait for the third](two-etcd-members-wait.md). And the later job ran on in the old cluster, so it needed all of it.

**Fix.** The script always gives `--trust-disk`, since nobody puts a job's scratch disks back. That alone did not do, since etcd's leader also hung in its
shutdown, trying to hand over. So a cancel now kills etcd outright. A later job that has all the machines but one starts the old
cluster only to flush it, and then starts its own as any other job does. It first looks whether etcd's directories are there.

**Cost.** A job that finds stranded writes starts later, by a flush and a recovery.

**Tests.** The last three in `tests/cluster/test_slurm.py`.
