# A rack that returns does not get its place in etcd back

**Found** by a tester, which was a model. This is still open.

**How it showed.** One of three racks was off for a minute, so its member of etcd was replaced in another rack. It returned, and `status --check` was content. The loss of the rack with two members then stopped the cluster.

**Cause.** Only dead members are replaced. The crowded rack was only advice.

**What changed.** Such a cluster is no longer healthy, so monitors see it. That is no fix. These were only reasoned about:

| Option | Why not yet |
| --- | --- |
| Give no place to a rack that has one | The cluster would then run on two members for as long as the rack is away, and stop with either machine. |
| A member of the crowded rack stops, and is replaced as a dead one | A sound cluster would have no member to spare for over 30 s, and would meet [the open faults of a replacement](etcd-half-replaced.md) by its own choice. |
| The successor joins as a learner, and the living member then gives way | The right one. But each rule of a start assumes that the replaced member was absent, and `MayTake` rests on that. It needs a model first. |

**Test.** `Succession.ARackThatReturnsGetsItsPlaceBack` is expected to fail.
