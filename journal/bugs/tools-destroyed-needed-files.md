# A mirror or an export destroyed files that were still needed

**Found** in 0.5.0 by two testers, which were models.

**How it showed.** A mirror deleted or rewrote the chunks of its copy after somebody had attached that copy, also under the mirrored
name itself. `export --replace` overwrote a file that only a moment of history was attached to. Reads then gave `DataLoss`.

**Cause.** The mirror had no guard. The export's guard listed the present and the named snapshots, as far as the user could see them.

**Fix.** Both ask one `Guard`, in `_files/sparing.py`. It gets from a node every array that has a source, in the present or in the
catalog's history, so snapshots and moments need no listing each. For an array that the caller may not read, the node says only whether its files
lie in the place that is asked about. A mirror is refused only if this update would change an attached array, so one old cycle may be attached while new ones are
mirrored. An export also spares a store that holds a backup, an archive or a node's directory.

Listing each moment from the client was the other option. A day has thousands of them, and it would still miss other users' arrays.

**Cost.** One more request for each update of a mirror, and one listing of each attached array's files for each run of the command. It was not timed. The nodes must be of this release. A file that was
attached cannot be replaced until its history has ended or is purged. The guard cannot know what another cluster has attached, or what only a backup's arrays need, and it follows no link in the path of a hidden array.

**Tests.** `tests/cluster/test_source_guards.py`. The test of named snapshots also purges, since history alone would keep the file.
