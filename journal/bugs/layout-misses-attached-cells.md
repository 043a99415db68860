# A second layout gave fill for members that were attached later

**Found** in 0.3.0 by a tester, which was a model (`protocol/layout_gives_fill_for_attached_members`).

**How it showed.** After `attach --append` along `member`, series of the new member read as NaN for good, while its maps were
right.

**Cause.** Only writes took steps out of a layout's cover.

**Fix.** An attach uncovers the steps that it gives cells, and has them built again. When a cluster reaches level 4, the same
is done once for every array that is attached along another dimension than its ordering one, which mends what 0.3.0 stored.

**Cost.** Each such attach rebuilds the whole layout. Snapshots that 0.3.0 took of a wrong layout stay wrong.

**Test.** `tests/python/files/test_attached_layouts.py`, and `References.LayoutsOfAttachedArraysAreBuiltAgainWhenTheLevelRises`.
