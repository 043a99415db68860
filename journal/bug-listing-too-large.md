# Open: listing too large

**Found** on 0.3.0 by a tester, which was a model.

**How it shows, and why.** With 5% of the catalog's limit in use, nobody can list the cluster, and the group cannot be
deleted.

A user who may write only in `scratch/ana` makes 72 arrays with 500 kB of attributes each,
within all limits. A listing is one message of at most 24 MiB, so the admin's `cluster.list()`,
`upwell ls` and even `upwell delete scratch/ana --recursive` fail with "an answer ... is too
large; ask for less". `status` gives no warning. docs/limits.md: the catalog holds 512 MiB. The
control makes 8 arrays.

One user's snapshots make every named snapshot of the cluster unreadable and unreleasable, for
good.

A user who may write only in `scratch/ana` takes 25,000 named snapshots of its own array, with
names of 1,022 bytes. That is 6% of the catalog's limit. To open or release a snapshot by name,
a client lists all of them in one message, which now passes 24 MiB. So nobody can open the
forecast's snapshot, and neither the user nor the admin can release any, even after the user is
revoked and the cluster restarted. docs/limits.md: the catalog holds 512 MiB, named snapshots
included, and any such name is safe; docs/security.md: the admin's token can release any
snapshot.

**Fix.** None has been tried yet.

**Test.** `tests/known_bugs/guards/small_catalog_cannot_be_listed.py` and `tests/known_bugs/guards/many_snapshots_lock_all_snapshots.py`, expected to fail.
