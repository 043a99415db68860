# Open: a new cluster's first load fails behind a distant archive

**Found** by a tester, which was a model.

**How it shows.** A cluster has never archived anything, S3 takes a second for each request, and a load fills the disks within seconds. One write then fails with
`Unavailable`, and nothing is lost. The tester saw it pass with half that latency, and after one cell had been flushed.

**Cause, in part.** In the tester's trace, the first write-back takes 35 to 45 round trips in a row, which is longer than a writer's timeout. What it waits for is not known. No fix was tried.

**Test.** `tests/known_bugs/disks/first_load_times_out_behind_a_distant_archive.py`, expected to fail.
