# A cycle that had only a mask or a climatology counted as begun

**Found** by testers, which were models.

**How it showed.** A new cycle that had published an undated mask along time pushed a real cycle out. One that had only a climatology
dated 2000 was deleted as the oldest.

**Cause.** Any published step began a cycle, and any date was compared with any other.

**Fix.** Two cycles' dates are compared only if the earlier has begun a variable that dates the later. A cycle that is newer only by its
name must have begun a variable that dates the old one, and more than a part of that one's variables.

**Cost.** After all variables are renamed, or an undated series loses one, the cycles from before may have to be deleted by hand.

**Tests.** `test_what_is_static_does_not_begin_a_cycle` and `test_a_cycle_that_has_only_a_climatology_is_neither_old_nor_new` in
`tests/python/steps/test_inner_groups.py`.
