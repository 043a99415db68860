# A stream of scattered points took gigabytes, and was twenty times slower than a loop

**Found by** a tester, which was a model: `stream_of_points_takes_gigabytes`.

**How it showed.** 512 steps at 8,000 stations are 16 MB. Their stream took 3.2 GiB and 112 s, and a plain loop 5.9 s.

**Cause.** A stream declared 512 keys ahead whatever they held, and each point is a box, in the plan, the stream and the announcement. The announcement was never told what had been read.

**What fell short.** With at most 100,000 boxes waiting and each chunk announced once, 128 steps took 96 MiB, but still 14 s against the loop's 0.8. A box that is fetched ahead
costs about 9 µs of processor time, and one in a plain read 0.3.

**Fix.** Both of those, and a key of more than 100 boxes that average less than 1 KiB is only announced, and read in its turn. xarray's streams, samplers and dask's reads follow the same rule.
The tester's case now takes 14 MiB and 5.1 s.

**Cost.** Such a key waits one round trip. It is also planned twice, so the stream uses 2.9 s of processor time where the loop uses 1.6.

**Test.** `test_a_stream_of_scattered_points_keeps_few_of_them` and the test after it, in `tests/python/test_streams.py`.
