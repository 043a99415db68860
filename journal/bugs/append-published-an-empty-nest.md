# A collective append published a nest that nobody had written

**Found** by a tester, which was a model, in 0.5.0.

**How it showed.** The manual's Fortran loop appended to a run whose nest, a member, was for a later job to write. The nest got published steps of fill with no times. The cycle counted as finished,
and yesterday's was deleted.

**Cause.** The client refuses an append that leaves a member's time unwritten, but not in a collective write or with tickets, where another part may write it. Nothing checked that one did. It also took a
withdrawn time for written, and then cleared it.

**Fix.** From level 6 on, `CheckAppendedRuns` judges the whole commit, whichever client made it. It refuses a published step whose time is unwritten. Times may be stored ahead, so it also
refuses a member that gets no cells while another run of its group does.

**Cost.** One pass over the edits of each commit, and over the boxes of one that appends to several runs.

**Test.** `test_no_part_publishes_a_nest_that_none_has_written` in `tests/python/steps/test_c_appends.py`.
