# A restore refuses names near the limit

**Found** in 0.7.0 by a tester, which was a model. A group with a name of 1,004 bytes below it could not be restored.

**Cause.** The copy is built below `.staging`, under a longer name, and the limit on names holds there too.

**Open.** No fix was tried. The limit could leave out the staging group's own name, since the last rename checks the real one.

**Test.** `test_a_name_of_nearly_the_longest_length_is_restored` is expected to fail.
