# Waiting commits shared an older source

**Found** as a lead by a tester, which was a model, from reading. It was reproduced in a unit test, and not on a cluster.

**How it could show.** Files are attached within an array's shape, between two writes, and the array is deleted before those are archived. A node that restarts would build the second write's chunk on fill, for snapshots and history.

**Cause.** The list of unarchived commits, and its copy in etcd, kept one geometry for each shape of an array, although a geometry also has the source.

**Fix.** They tell sources apart too. The format is the same.

**Test.** `Backlog.EachCommitKeepsTheSourceThatItMet` in `tests/unit/log/backlog_test.cpp`.
