# A series looked at too few of its labels

A tester, which was a model, found it in 0.3.0 (`files/series_overlap_in_second_group_is_joined`,
`files/append_repeats_steps_labelled_by_text`). An hour was there twice in a second group, and a repeated append added
a step of WRF twice.

**Cause.** Only the first `time` was checked, and only numbers counted as labels.

**Fix.** Every group's time must be free of overlaps and give the same order. If the files have no other labels, text
along the dimension counts if it holds dates that begin with the year.

**Cost.** None.

**Test.** `test_the_times_of_every_group_must_follow_each_other` and `test_dates_in_text_label_steps` in
`tests/python/files/test_file_meanings.py`.

**A regression.** Another model found that any text date then sorted the files (`series_sorted_by_any_text_date`).
Members were joined in the order in which they had been written, or refused as overlapping, and 6:00 came after 18:00.
Text now counts only if its name or its dimension's says that it is time, and only if it holds dates in every file.
Fields get their leading zeros before they are compared. Other files go by their names, as in 0.3.0. The tests follow
`with_texts` in the same file.
