# `status` and `rebalance` claimed margins that were not there

**Found** on 0.5.0 by a tester, which was a model. The README had admitted the one about racks.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Four virtual machines named two hosts with `machine`, and `status` said that any one machine could fail. | With several kernels it ignored `machine`. | All that shares a `machine` or a kernel fails as one, also by way of a third. |
| It said the same with two members of etcd on one machine. | Members were told apart by their host names. | Each member reports its `machine` and kernel, and joins those units. One that reports nothing goes with a node on its host. |
| A container took a place in etcd beside a member, for good. | Succession knew only racks. | No place goes to a machine or kernel that has a member, unless all members are there. Such a member would add nothing. |
| Nothing said that a rack had most of etcd. | It was never worked out. | `status` gives it as advice, with three racks or more. As a problem it would have stopped every `status --wait` of a cluster that was founded so. |
| `rebalance --copies 3` succeeded with no third copy, when one of three machines failed. | It aimed at as many copies as there was room for. | It waits for three, and fails if fewer machines are up. |

**Tests.** `Margins.*`, `Succession.NoSecondMemberGoesOnAMachineUnlessAllAreThere`, and the two tests of `status` in `test_etcd_succession.py`.

**Left.** Copies and bookmarks still went by `machine`, which [was mended later](containers-passed-for-machines.md).

**Later,** a tester found that `status` of three machines spared one while the archive was away, although a commit then needs all three. The committer now lists whose bookmarks count and how many are needed.
`Margins.CommitsNeedThreeMachinesWhileTheArchiveIsAway` tests it.
