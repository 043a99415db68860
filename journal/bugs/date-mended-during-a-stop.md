# A date that was mended during a stop hid a change

**Found** by a tester, which was a model. The committer's date went back an hour, an array was overwritten, and the date was put right while the cluster was stopped. A time before the overwrite then showed it.

**Cause.** The log took the whole leap over a stop for the stop's length.

**Fix.** The clock remembers its last 16 leaps back, for 30 days. If a stop seems long enough to have undone one, every earlier stamp may be later by that much, and a time in that span is refused.
Counting it as a leap forward would be wrong where the leap back was itself the mending, so the doubt has a sum of its own.

**Test.** `ATimeIsRefusedIfTheDateMayHaveBeenMendedDuringAStop`, in `moments_test.cpp`.

**Cost.** After a leap back and a longer stop, more times are refused. Their moments can still be named.

A date that was already wrong at a start leaves no leap, and is [another bug](date-wrong-from-the-start.md).
