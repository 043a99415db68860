# Open, with no fix: after a full stop, two members of etcd wait for the third

**Found** among the limits that 0.3.0's manual admitted (row 23).

**How it shows.** All machines stop, and one of etcd's three does not come back. The other two wait until the operator gives `--trust-disk`. Nothing is lost.

**Why there is no fix.** Take members A, B and C, and two histories.

1. The power fails at noon, and C dies.
2. B is cut off at noon. A and C acknowledge a write, and the power fails. A is put back to a snapshot from noon, and C is only late.

In both, the disks of A and B are the same, bit for bit, and so are those of the nodes on their machines. To start is right in the first. In the second it
serves old cells, although a member with an old disk must catch up before it votes. So whatever A and B do, they do it in both.

The archive does not part the two, since it hears of the log only every 2 s. Nor do the nodes' bookmarks, which may be just those on A and C. Commits could wait for
all three members, but then writes would stop with one machine down. Or they could wait for the archive, and stop whenever that is away. Both break a promise in a far more common case.

Only the operator can know that no disk is old. The Slurm script does know, and [says so](bug-slurm-strands-writes-without-one-machine.md).

**Test.** `test_two_members_start_after_a_power_cut_that_the_third_did_not_survive`, expected to fail.
