# The files of a restarted run could not be appended

**Found** by a tester, which was a model, in the unreleased 0.4.0.

**How it showed.** After `unpublish`, `--append` refused files that repeat withdrawn times, as an overlap. With `--keep-order` an import
worked, but `attach` failed with `OutOfRange`, as it did whenever its steps would take withdrawn ones.

**Cause.** The files were compared with every stored time, withdrawn or not. `attach` then laid them out at the array's end, while the append
put their steps where the withdrawn ones were.

**Fix.** The comparison leaves out the steps at the end that all variables have withdrawn. `attach` asks the append where its steps go, copies those
that fall within the old length, and attaches the rest. The steps that an attached Zarr store has gained must keep their indices, so they are
refused if they would take withdrawn ones.

**Cost.** The steps that replace withdrawn ones are copies, so they take room in the archive, and count towards the size of one commit.

**Tests.** `test_the_files_of_a_restarted_run_take_its_withdrawn_steps` and the two after it, in `tests/python/files/test_attach.py`.
