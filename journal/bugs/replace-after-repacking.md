# `attach --replace` discarded writes once no array had a source

A tester, which was a model, found it in 0.3.0 (`files/attach_replace_discards_writes_after_repacking`). An append had
copied the only attached variable to floats, and the guard then let a correction be replaced.

**Cause.** The guard took a dataset for attached only while one of its arrays had a source. A file whose variables
were all copied had none from the start.

**Fix.** Attaching leaves a note on the dataset's groups, and so does an append that copies an attached array.

**Cost.** None. A dataset that had lost all its sources under 0.3.0 still passes for an imported one, since nothing
records its past.

**Test.** `test_replacing_keeps_writes_when_no_array_has_a_source_any_more` in `tests/python/files/test_file_meanings.py`.
