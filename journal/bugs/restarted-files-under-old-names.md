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

**What is left.** `--refresh` still names the file as changed, which is true for snapshots. Until 0.5.0 a Zarr store that was written again under its
old name was refused. It is taken if all its steps are withdrawn, the nodes find it changed, and the user says that it is finished. The first try asked only for the withdrawal, which let a job that follows
the store publish withdrawn steps again. Such a store cannot be followed afterwards, since its old files are still listed.

**Test.** `test_a_file_that_the_restart_wrote_again_spoils_no_other_steps` in `tests/python/files/test_attach.py`, and the two after it. That of following is expected to fail.
