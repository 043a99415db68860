# A group of an old archive had another id in each process

**Found** in the unreleased 0.4.0 by a tester, which was a model (`old_archive_group_handle_fails_in_workers`).

**How it showed.** A group's handle or URL from `open_archive` of a backup by 0.3.0 raised `NotFound` in every other process.

**Cause.** Groups get their ids when the level rises. Each process's viewer raised it for itself, after it had chosen a random start for new ids.

**Fix.** The viewer raises the level of the recovery point first, so the ids follow from the point alone. It costs nothing.

**Test.** `test_a_group_of_its_archive_is_the_same_in_another_process` in `tests/cluster/test_stored.py`. Its first form passed without the fix,
because it took the handle before the level had risen.
