# An interrupted `recover` left an empty etcd in place of the sound one

**Found** on 0.3.0 by a tester, which was a model (`operator/interrupted_recover_discards_sound_etcd`).

**How it showed.** After Ctrl-C, `up` said to run `recover`, and `recover` said to run `up`.

**Cause.** The members' directories were moved away first, and put back only after an error.

**Fix.** The new etcd is made in `seeding-etcd`. One rename marks it as whole, and only then do the directories change
places. The next start finishes that if it was interrupted. It costs nothing.

**Test.** `test_an_interrupted_recovery_leaves_etcd_as_it_was`.
