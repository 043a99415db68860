# A replacement that was put off deleted the writes that came after it

**Found** before 0.4.0 by a tester, which was a model (`put_off_replace_swallows_later_writes`).

**How it showed.** After `to_upwell(mode="w", compute=False)` had [kept the old dataset](replace-destroys-its-source.md),
appends, `mode="a"` and regions of a subgroup went into the old one. The `Delayed` then deleted them.

**Cause.** Only regions were refused, and only at the very name. The last commit removed whatever had that name.

**Fix.** `to_upwell` refuses every update at or below the name, and a new dataset below it. For writes through handles, the
last commit compares the old dataset's arrays, shape versions, groups and attributes with those at the call. If it has
gained any, the replacement is given up with `AlreadyExists`.

That first fix missed cells that were assigned through a handle, since they change no listing. So the call now also leaves a watch
on each old array, which the cluster ends at any write or edit, and the last commit depends on those watches. An array has only
one, so a watch of `attach` or of another waiting replacement is shared while it holds.

**Cost.** One more listing for each append or `mode="a"` by `to_upwell`, and for a new dataset inside a group. A `Delayed` that
is never computed now blocks those too.

**Test.** `test_a_dataset_that_waits_to_be_replaced_refuses_other_writes` and the three tests after it, in
`tests/python/datasets/test_planned_writes.py`.
