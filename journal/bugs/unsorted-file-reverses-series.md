# One file with unsorted times reversed a whole series

**Found** by a tester, which was a model, in the unreleased 0.4.0.

**How it showed.** Daily files of observations did not overlap, but in one the first record was later than the last. `import` and `attach` joined the
days last to first, with no error. `--append` refused the next day and took the day before. Each value kept its own time.

**Cause.** A series counted as falling if any one file ended lower than it began.

**Fix.** It falls only if labels fall throughout most of the files in which they change. My first version asked that of all of them, and the next tester
showed the mirror image: one unsorted file turned a falling series round.

**Cost.** None.

**Test.** `test_a_series_runs_backwards_only_if_most_of_its_files_do` in `tests/python/files/test_file_meanings.py`. Its six cases of rising series failed before.
