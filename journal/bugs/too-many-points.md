# Too many points took long to be refused

A model noted of 0.3.0 that one such request took 21 s and 3.6 GB to fail. It had no script.

**Cause.** Python made a box for every point before the client counted them.

**Fix.** `_point_limits.py` counts first. On a busy machine, 11 million random points are now refused in 2.7 s as a write and 1.4 s as a read.
The process peaked at 576 MiB, of which the caller's indices took 168. The request of 0.3.0 was not run again.

**Cost.** A large request that passes has its points sorted once more.

**Test.** `test_too_many_points_are_refused_before_they_become_boxes` in `tests/python/arrays/test_indexing.py`.
