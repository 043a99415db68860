# A suspended import overwrote later writes

A tester, which was a model, found it in 0.3.0 (`files/overtaken_import_overwrites_later_writes`). A second run
finished the import, somebody wrote to the dataset, and the first run woke and wrote the file's cells again.

**Cause.** Taking over renamed the attempt's group. That kept the first run from finishing, but its workers held the
arrays by id.

**Fix.** Each block's commit also makes an empty edit of the attempt's group, so it fails once that name has gone.

**Cost.** Each block is a commit that edits the catalog. On a busy machine 256 MiB took 1.8 to 2.1 s, against 1.2 to
1.8 s (three runs each).

**Test.** `test_an_import_that_was_overtaken_writes_no_more` in `tests/python/files/test_file_meanings.py`. The fixture
`stopped_import` now fails a block in `_write`, since imports no longer assign to the array.
