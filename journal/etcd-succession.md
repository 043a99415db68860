# Replacing a dead member of etcd with no operator

## The problem

A dead member stayed dead until somebody edited `upwell.toml` everywhere, made a certificate with the authority's key, and restarted every node. Until then
the next failure of a member stopped the cluster.

## The design

`upwell etcd` runs on every machine, and stands by where it has no place. One key in etcd, the **roster**, says which address has each place. It does what the edited
setting did, so [the same code](bugs/etcd-restart-wipes-a-sound-member.md) lets the new member catch up.

1. Beside each member stays a small process. It reports a member that has not run for 30 s while the nodes went on appending.
2. A machine that stands by sees that a majority reports it, and that all running members agree. It asks them to call it back on both ports. Then it changes the roster by compare-and-swap, so only one wins.
3. It waits until a majority has the new roster on disk. Otherwise two members that were replaced, and one old disk, could meet after a power cut under an old roster and take themselves for all.
4. It joins as a learner, is promoted, and only then removes the old member. If it dies on the way, its place is reported in turn, but a minute later than a member's.
   It answers nobody until it has been added, and on a busy machine two successors once took a place from each other in that time. Catching up may take any time.

Until the successor reports, the old member may be needed for a quorum. So if it returns and is needed, it **stands in**: it runs on its original data, and [nodes use it](bugs/etcd-half-replaced.md). Members that wait count it in its successor's place, but only if
they are no majority otherwise, since it may have been removed. They still need the [usual proof](bugs/two-etcd-members-wait.md). A successor marks its directory before it is promoted. With that mark it starts without first asking for a write, which may need its vote.

The nodes must have appended, since they refuse an etcd that was put back. Its absent member may then have the only newest log, and must keep its place.

Nodes ask the members for the roster every second, or less often beyond 100 nodes, with reads that need no leader. A write confirms it only when it seems to have changed. They keep it on disk, and the committer keeps it
in the archive for machines that know no living member. Those copies are only hints of where to ask. An older roster is believed only from a majority that takes writes, as after a recovery.
A generation is the time of day where that is later than the last one, so that a new etcd's members can pass over hints from before their founding. A wrong clock costs only such hints.

A recovery founds its etcd on the machines that the settings name. So members under a roster look for that etcd for 5 s before a cold start, even if all of them are there.

## What a tester broke

A tester, a model, found these in the first version, before the release. None lost a write.

| What happened | The wrong idea |
| --- | --- |
| After a power cut amid a replacement, one absent machine kept the cluster down, although the manual promised otherwise. | The old member stopped on the roster's word, and was removed before its successor could vote. We took it for dead for good. |
| In a healthy cluster, one failure at the wrong moment stopped everything. | A machine in a rack with no member took a place back from a living one. That is deleted, and the operator moves such a member. |
| A machine with closed ports took a place, lost it after 30 s, and took it again for ever. | We thought that a member which catches up can be reached. Raft runs over its own connections. |
| After a recovery, the old members revived their etcd, and nodes preferred it for its later roster. | We thought that emptying the first machines emptied etcd. |

Our first fix had two bugs of its own, which the tester's scripts found. The old member stood in whenever it could. A member with a snapshot from before the replacement then started beside it, and the cluster stayed down.
Those two are a majority of the old members, and need not have the longest log. So it now stops for any start that does not count on it. And a slow successor that had lost the place again removed its new holder.
It now reads the roster before each change.

## Certificates

etcd checks that a peer's certificate names its host, and has no flag to check another name. `init` knows only the first hosts, and the authority's key is kept off the cluster.

| Option | Why not, or why |
| --- | --- |
| List all machines in `init` | Machines are added later. |
| Give members an intermediate authority | The authorities of existing clusters allow none, so it would be a new key. |
| Skip the check | Anybody on the path could pass for a member. |
| **Members certify their own host with the key that they share** | Chosen. Each also makes an authority of that key, and so trusts the others. Nodes lack it, so the real certificate is sent behind the new one, and they judge that, since it has the key that the handshake proved. |

**A wrong guess.** We took all members to have one key. But `--certify` made a new one, and the test of a replacement by hand then hung. It now keeps the key.

## Other options

These were ruled out by reasoning, and not built.

| Option | Why not |
| --- | --- |
| A node starts the member as its child | It needs no second unit, but each restart of the node would restart the member, and the last nodes to stop would have no etcd to hand over through. |
| The committer decides, in the log | The log is not there when members need the roster, and etcd may run on machines with no node. |
| The machine that stands by judges alone | One broken link would evict a sound member, and 250 machines would probe three. |
| Take etcd's own list of members for the roster | It has no compare-and-swap, a learner has no name, and a stopped member's list is only in etcd's private files. |

## What remains

A member that answers on its port but does no work, as with a disk that hangs, is named by `status` and not replaced. Between the promotion of the new member and the removal of the old one,
etcd has one voter more, and stops while both are down. The other order has a like moment, in which no other member may fail, and etcd cannot swap two in one step.
A member that stands in joins those that run with no proof about its own disk. If that went back by a snapshot within the same replacement, only the nodes' checks catch it.
It takes its place back from a successor that died without being called back, since it has the port in use.
Nothing spreads the members over the racks again, and `status` does not say when two share one. The number of places cannot change.

**Tests.** `tests/unit/etcd/succession_test.cpp`, `tests/unit/host/member_certificate_test.cpp` and `tests/cluster/test_etcd_succession.py`.
