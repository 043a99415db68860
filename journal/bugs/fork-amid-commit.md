# A child that was forked during a commit could hang

A tester, which was a model, found it in the work on 0.4.0 (`fork_during_commit_hangs_child`). A child's first write to
a group never returned.

**Cause.** `NamedLabels` and the table of collective runs had plain mutexes, which a child can inherit locked.

**Fix.** Both are `Guarded`, whose locks `fork` takes first.

**Cost.** A fork waits for them.

**Test.** `tests/unit/api/named_labels_test.cpp`. A first test forked 60 times from Python beside renames. It passed
without the fix, and was dropped.
