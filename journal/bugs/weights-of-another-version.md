# Weights from another version of a group went by position

**Found** in 0.5.0 by a tester, which was a model. The other finds of its table were fixed, and this one was overlooked. It showed again when all of the testers' scripts were run before their deletion.

**How it showed.** A dataset was written again, north first, and a mean took its weights from a snapshot of the old one. A mask for 60° south then selected 60° north.

**Cause.** Two handles whose groups have one name were taken to share their labels, in any snapshot, backup or cluster.

**Fix.** They share them only if they are also read at one version. Otherwise the weights go by their labels, like those of any other group.

**Test.** `test_weights_of_another_version_of_the_group_go_by_their_labels` in `tests/python/test_reduce_weights.py`. Its three cases failed before the fix.

**A snapshot of one array.** A second tester took the weights from a snapshot of their array alone. That holds no coordinate, so they went by index. The same held for the cells.
We had thought that the client cannot tell whether the labels have changed since. It can: the log counts a restart of each variable whose labels change, and notes when a coordinate's name last meant something else.
If either shows no change, the present labels stand for the snapshot's. Otherwise the reduction is refused, unless the other side has no labels.

**Cost.** Such a reduction takes a few more requests. It is also refused if the snapshot's array has since been replaced under equal labels, since the old ones are gone.

**Left.** If both sides are such snapshots and both have lost their labels, they go by index. Two snapshots that were taken together look just so.

**Tests.** The last two in `tests/python/test_reduce_weights.py`.
