# Appending a file that a restart had written again left other steps unreadable

**Found** before 0.4.0 by a tester, which was a model (`restarted-files-under-their-old-names`).

**How it showed.** A model withdrew March and wrote `mar.nc` again. `attach --append` succeeded, but the chunk that held February and the
first copied days of March then failed with `DataLoss`.

**Cause.** A chunk was built on all of its attached cells, also on those that writes had replaced.

**Fix.** If a chunk's source fails, the node tries again without the parts of files that its writes hide. No tier keeps that partial base.
An append is refused if it would leave some of the changed file's old steps in a chunk with the new ones.

The first idea was to have the client copy February's steps too, but the nodes could no longer read them. Taking March out of the
manifest would have given snapshots fill from a cached chunk.

**Cost.** A chunk with writes on a source that fails is read twice.

**What is left.** `--refresh` still names the file as changed, which is true for snapshots. A Zarr store that was written again under its
old name is refused, with the advice to use `--replace`, so that half of the script still fails. Accepting it would let a job that follows
the store publish withdrawn steps again.

**Test.** `test_a_file_that_the_restart_wrote_again_spoils_no_other_steps` in `tests/python/test_attach.py`. The test after it, of a Zarr store,
is expected to fail.
