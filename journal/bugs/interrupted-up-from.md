# After an interrupted `up --from`, the cluster was empty or could not start

**Found** in the work on 0.4.0 by two testers, which were models.

**How it showed.** After an early kill, a plain `up` started an empty cluster with no error. After a later one, both forms of `up` refused
the directory, and each named the other or `recover`.

**Cause.** Nothing in the directory said that it was waiting for a backup, so `up` founded an empty etcd. And the archive lost the mark that allows
another copy before `cluster.json` said that etcd was filled.

**Fix.** `run/restoring` stands until etcd is filled, and `up` and `add-node` meanwhile say to run `up --from` again. The archive's mark goes only
after `cluster.json` is saved. `recover --dir` now also notes there that etcd is filled.

**Cost.** A directory in which `up --from` has failed cannot become an empty cluster. Delete it first.

**Test.** `test_a_killed_start_from_a_backup_can_be_finished_and_is_never_empty`.
