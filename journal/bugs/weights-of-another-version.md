# Weights from another version of a group went by position

**Found** in 0.5.0 by a tester, which was a model. The other finds of its table were fixed, and this one was overlooked. It showed again when all of the testers' scripts were run before their deletion.

**How it showed.** A dataset was written again, north first, and a mean took its weights from a snapshot of the old one. A mask for 60° south then selected 60° north.

**Cause.** Two handles whose groups have one name were taken to share their labels, in any snapshot, backup or cluster.

**Fix.** They share them only if they are also read at one version. Otherwise the weights go by their labels, like those of any other group.

**Test.** `test_weights_of_another_version_of_the_group_go_by_their_labels` in `tests/python/test_reduce_weights.py`. Its three cases failed before the fix.

**Left.** A second tester took the weights from a snapshot of their array alone. That holds no coordinate, so they have no labels and go by index, like a NumPy array. To refuse them would also refuse the usual case, in which the labels have not changed, and the client cannot tell the two apart. No fix was tried. `test_weights_of_a_snapshot_of_one_array_are_not_matched_by_index` is expected to fail.
