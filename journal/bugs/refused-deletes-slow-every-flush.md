# Refused deletes slowed every flush

**Found** on 0.3.0 by a tester, which was a model (`disks/refused_deletes_slow_every_flush`).

**How it showed.** While S3 refused deletes, at 100 ms a request, a flush grew from 2.0 to 7.6 s in 25 flushes.

**Cause.** Each listing left its probe behind, and tried to remove all the earlier ones, one after another.

**Fix.** A listing removes others' probes only if it could remove its own, and then at most 16, side by side. The script's 43 flushes
now take 2.0 to 3.5 s, with no trend.

**Cost.** None. What cannot be deleted still lengthens a listing, by one request for each thousand objects.

**Test.** `RefusedDeletes.DoNotSlowFlushes`.
