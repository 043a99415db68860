# A closed cluster could not revoke a user

**Found** as a lead by a tester, which was a model, and then reproduced.

**How it showed.** After `upwell close`, `user revoke` was refused, while the user could still read. To shut one reader out, the operator had to let all writers in.

**Cause.** `close` refused every edit but those of unnamed snapshots.

**Fix.** It takes revocations too. They are acknowledged only once they are in the archive's recovery point, since a closed cluster may lose its log at
any moment. Without that, a Slurm job that had just noted its users would have had the next job resume a revoked one.

**Cost.** If the archive is away, such a revocation takes effect at once, but its command does not succeed.

**Test.** `test_a_closed_cluster_revokes_a_user_and_archives_that`.
