# A part's values committed under the labels of a restart

**Found** in the unreleased 0.4.0 by a tester, which was a model (`labelled_write_lands_on_other_hour`).

**How it showed.** A ticket or a rank's part held an xarray value for hour 12. The model restarted and gave that step hour 9, and the commit
then wrote hour 12's cells over it.

**Cause.** Only a plain commit made the labels that it had compared a condition, and a part lost all of its conditions but an append's.

**Fix.** Every draft is bound to its labels, and from level 4 a part keeps that condition until its commit. Growth still passes.

**Cost.** Such a part is refused after any restart of its group, also one that leaves its own steps alone, and must be made again.

**Test.** `test_a_part_commits_only_under_the_labels_of_its_values` in `tests/python/writers/test_parts.py`.
