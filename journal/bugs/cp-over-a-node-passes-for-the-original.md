# A copy that was written over a node's files passed for the original

**Found** in the work on 0.4.0 by a tester, which was a model, as it read the code.

**How it showed.** etcd and the archive were put back, and two of three nodes with a plain `cp -r` over their directories. Those two served old cells,
although the third had seen the later log.

**Cause.** A bookmark [knows its own file](rollback-with-one-witness.md) by inode and time of birth, and `cp` keeps both when it overwrites a file.

**Fix.** After a restart, once its bookmark has moved on and is synced, a node leaves an empty file that is named after that batch. `cp` does not remove
it, so a bookmark with an earlier batch counts as a copy. No crash can make an original look like one, since the bookmark is synced first.

**Tried.** At first a node's first run left the file too. That is needless, as no earlier run's stamp matches a new file. It also shifted every
simulated story, and `Holders.ACrowdThatFollowsTheSteps*` then copied 772 bytes against a limit of 768. That story has little margin, and is unchanged.

**Left.** A copy of a running node that is written back with no restart in between still passes, as does a snapshot of the disk. That is beyond the promises.

**Cost.** One empty file for each node.

**Test.** `test_a_copy_that_was_written_over_a_nodes_files_is_no_original`.
