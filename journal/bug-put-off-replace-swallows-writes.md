# A replacement that was put off deleted the writes that came after it

**Found** before 0.4.0 by a tester, which was a model (`put_off_replace_swallows_later_writes`).

**How it showed.** After `to_upwell(mode="w", compute=False)` had [kept the old dataset](bug-replace-destroys-its-source.md),
appends, `mode="a"` and regions of a subgroup went into the old one. The `Delayed` then deleted them.

**Cause.** Only regions were refused, and only at the very name. The last commit removed whatever had that name.

**Fix.** `to_upwell` refuses every update at or below the name, and a new dataset below it. For writes through handles, the
last commit compares the old dataset's arrays, shape versions, groups and attributes with those at the call. If it has
gained any, the replacement is given up with `AlreadyExists`.

**What is left.** Cells that are assigned through a handle meanwhile go to the old dataset, and are replaced with it. An
array does not tell whether its cells have changed, and a listing before every assignment was judged too dear. The test
of that case is expected to fail.

**Cost.** One more listing for each append or `mode="a"` by `to_upwell`, and for a new dataset inside a group. A `Delayed` that
is never computed now blocks those too.

**Test.** `test_a_dataset_that_waits_to_be_replaced_refuses_other_writes` and the test after it, in
`tests/python/test_planned_writes.py`.
