# A grid alone deleted a cycle that had no published step

**Found** by a tester, which was a model.

**How it showed.** Under `retain_cycles(1)`, a cycle was whole but unpublished, as it was filled by regions or had called `unpublish(0)`. The next stored its land mask, and the
first was deleted. A climatology did the same, and so did coordinates alone if `retain_cycles` was called again.

**Cause.** A newer cycle was compared only with what the older had published. With nothing published, anything could replace it.

**Fix.** `ReadDates` notes the variables of each series that has not begun. The newer cycle must have begun one of each, unless its dates are later than the older one's.
Where no cycle publishes, it must hold one of each. An undated cycle that has published and never restarted is compared as before, or an unpublished climatology in each would keep them all.

**Cost.** An unpublished cycle whose variables the later ones lack may have to be deleted by hand.

**Test.** `test_what_is_static_does_not_replace_a_cycle_with_no_published_step` in `tests/python/steps/test_inner_groups.py`.

**A second case.** Another tester showed that a dated climatology alone deleted a cycle whose steps are no dates, such as lead times, published or not. A newer cycle whose dates lie
before the older one's name must now have published one of that one's variables with the most dimensions. `test_a_climatology_does_not_replace_a_cycle_without_dates` shows it.
If those are ordered in several ways, it needs one of each. So a mask with that many dimensions that is never published keeps such cycles.

**A third case.** If each cycle's climatology had more dimensions than its forecast along `step`, or was dated after the cycle's name, it was taken for the forecast.
Dates that two cycles share are static, so the newer must then hold a variable of each order in the older, and have published it if the older has. Asking that every array be
published would have kept all cycles with an unpublished mask. `test_a_large_climatology_does_not_replace_a_cycle_along_step` failed before.
