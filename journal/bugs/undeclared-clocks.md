# Dates that no convention declares were ignored in a restart

**Found** by a tester, which was a model. 0.5.0 has it too.

**How it showed.** A run had its dates only in WRF's `Times`, or in ROMS's seconds. After `unpublish(0)` under a window, a file with a new time was accepted and stored nowhere. After a restart with other times,
an open dataset gave the new cells under the old date. The new test also showed that a window made any plain append of such files fail.

**Cause.** The import ordered files by such variables, but to the planner of appends and to the guards they were plain data. A window frees them too, and the import read them whole.

**Fix.** `step_clocks.h` names them. A step lands on an expired index only if its time comes before the first that the window has kept. An open dataset or view watches them as it does labels.
The import compares with the steps that are left.

**Rejected.** Making them labels would let a guess from a name place steps and refuse repeats, and would change what windows free.

**Tests.** `test_only_expired_times_go_unstored` and `test_an_open_dataset_gives_no_cells_of_another_date`.
