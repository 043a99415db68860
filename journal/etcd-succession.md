# Replacing a dead member of etcd with no operator

## The problem

A dead member stayed dead until somebody edited `upwell.toml` everywhere, made a certificate with the authority's key, and restarted every node. Until then
the next failure of a member stopped the cluster.

## The design

`upwell etcd` runs on every machine, and stands by where it has no place. One key in etcd, the **roster**, says which address has each place. It does what the edited
setting did, so [the same code](bug-etcd-restart-wipes-a-sound-member.md) removes the old member and lets the new one catch up.

1. Beside each member stays a small process. It reports a member that has not run for 30 s while the nodes went on appending.
2. A machine that stands by sees that a majority reports it, and that all running members agree. It changes the roster by compare-and-swap, so only one wins.
3. It waits until a majority has the new roster on disk. Otherwise two members that were replaced, and one old disk, could meet after a power cut under an old roster and take themselves for all.
4. It joins as a learner, and is promoted. If it dies on the way, its place is reported in turn.

The nodes must have appended, since they refuse an etcd that was put back. Its absent member may then have the only newest log, and must keep its place.

Nodes ask the members for the roster every second, or less often beyond 100 nodes, with reads that need no leader. A write confirms it only when it seems to have changed. They keep it on disk, and the committer keeps it
in the archive for machines that know no living member. Those copies are only hints of where to ask. An older roster is believed only from a majority that takes writes, as after a recovery.
A generation is the time of day where that is later than the last one, so that a new etcd's members can pass over hints from before their founding. A wrong clock costs only such hints.

If a rack fails, its member is replaced in a rack that has one already. Left so, the loss of that rack would stop the cluster. So a machine in a rack with no member takes the place back.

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

A member that answers on its port but does no work, as with a disk that hangs, is named by `status` and not replaced. Between the removal of the old member and the promotion of the new one,
etcd cannot lose another, even if the old one returns. The number of places cannot change.

**Tests.** `tests/unit/etcd/succession_test.cpp`, `tests/unit/host/member_certificate_test.cpp` and `tests/cluster/test_etcd_succession.py`.
