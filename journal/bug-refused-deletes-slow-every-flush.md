# Open: refused deletes slow every flush

**Found** on 0.3.0 by a tester, which was a model.

**How it shows, and why.** While S3 refuses deletes, each recovery point and each flush takes longer than the last, without
bound.

The manual says only that the archive grows. But every listing leaves a probe that cannot be
removed, and every later listing of that folder tries to remove all the earlier ones, one after
another. The committer lists `recovery/` for each point. Each request takes 100 ms here. The
control allows deletes.

**Fix.** None has been tried yet.

**Test.** `tests/known_bugs/disks/refused_deletes_slow_every_flush.py`, expected to fail.
