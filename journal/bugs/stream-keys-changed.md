# A stream read keys that had changed since they were given

A tester, which was a model, found it in 0.3.0 (`tools/stream_order_shuffled_in_place`). A generator shuffled its order
in place, and got other steps than it had asked for. So did one that refilled a list (`more-datasets/stream_reused_index_list`).

**Cause.** A stream takes keys ahead, and kept them by reference.

**Fix.** `_keys.frozen` copies each key when it is taken, which is also the cost.

**Test.** `test_keys_mean_what_they_held_when_they_were_given` in `tests/python/datasets/test_neighbours.py`.
