# A sampler's keys were cut to integers

A tester, which was a model, found it in 0.3.0 (`tools/stream_sampler_truncates_keys`). A dataset that was keyed by
depth got other samples.

**Cause.** The wrapper made an integer of each key.

**Fix.** It gives the keys as they are.

**Test.** `test_a_sampler_gives_its_keys_as_they_are` in `tests/python/datasets/test_neighbours.py`.
