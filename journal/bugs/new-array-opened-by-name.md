# `create_array` returned another client's array

**Found** in 0.3.0 by a tester, which was a model (`core/create_array_returns_another_clients_array`).

**How it showed.** With a name that clients reuse, the call raised `NotFound` or returned the next client's array, whose
cells were then overwritten. `create_group` did the same, in Python and C.

**Cause.** The call committed, and then opened the name.

**Fix.** The log remembers the id that a change made for as long as its verdict, and the answer carries it. The call opens
that id. If it cannot, the error is `OutcomeUnknown`.

**Cost.** None. While the committer runs 0.3.0 the name is still used, and for groups until the upgrade is finished.

**Test.** `test_a_new_handle_is_to_what_the_call_made` in `tests/python/datasets/test_planned_writes.py`.
