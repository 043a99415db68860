# A window freed a climatology whose dates were written with `WriteAsync`

**Found** by reading, when [the other ways to join](window-frees-late-climatology.md) were fixed.

**How it showed.** A C++ program wrote a climatology's dates with `WriteAsync`, beside an ensemble with a window. Its steps were published newest first, and two of four were freed.

**Cause.** `CommitAsync` takes a thread for the comparison of dates only if `MayJoinWindow` says so, and that looked at writes only for ranks.

**Fix.** It looks at every transaction's writes.

**Cost.** An asynchronous write to one of the first two cells of an array of one dimension takes a thread. That was not timed.

**Test.** `test_a_window_spares_a_group_whose_other_dates_were_written_asynchronously` in `tests/cluster/test_installed_tree.py`.
