# Whose bookmark counts, and when we may start

**The problem.** 0.6.0 promised that one old disk loses nothing. Testers, which were models, broke that in four ways on real processes. The rule had been reasoned about without restarts.
A first round of fixes passed three of their scripts, but still compared clocks: a committer took a node for long gone after three quarters of the time that others wait.

## The rule

No start uses a log that ends before the archive's newest pulse. So only the logs since that pulse matter.

1. A start may leave out a node only if it has missed a pulse, and if two machines are sure.
2. A bookmark counts if its node is in good standing. If the node is new, had missed a pulse or has parted from another node of its machine, a pulse must also have followed that, or a bookmark on every node.
3. A commit is acknowledged, or shown, once three bookmarks count, or every node has one, or a pulse follows it. When fewer machines mean fewer bookmarks, only a pulse will do at first, and after any drain "every node" must wait for one.
4. A start needs all machines but one, by a list of witnesses that knows the log's last registration.

`Attendance` has the first two, from the log alone. `MayStart` counts the machines, for the nodes and for etcd's members. Each of those had its own copy before.

| Option for the second rule | Outcome |
| --- | --- |
| Compare clocks, with a margin | Fails in the model. Clocks stop, and `failure_timeout` may differ between machines. |
| Count a bookmark only after a pulse has followed each restart | Safe by reasoning, and the shortest to state. But with the archive and one of four machines away, a mere restart would stop all commits. |
| Log a record that says who is long gone | It needs a new level, and the old rule beside it during an upgrade. |
| **Go by who has missed a pulse** | The log says that already, at every level. The ten timeouts remain, but they only put off an excuse. |

Nodes of 0.6.0 excuse by their clocks alone. So until a pulse has followed the upgrade, every node that was expelled counts as having missed one.

The price is that a node which was away for one pulse, 2 s, counts only after the next. That shows only if the archive fails before the node is back, and another machine is down too.

## The model

`tests/model/witnesses.pml` has four machines, with any number of restarts, changes of committer and pulses. It does not count versions. It picks the point at which the start's log will end, and tracks only what lies past it.
That also covers etcd's succession, since the point may be anywhere. Spin sees its 840,000 states in about 2 s of processor time. The four bugs of 0.6.0 are among its planted ones.

Writing it showed three more holes, which no script had met.

- **A stale list.** etcd's members cannot read the log's state, so they take the list of witnesses from the nodes' disks. A node may have been down while its machine's member went on, and its list then lacks a newcomer whose bookmark has counted.
  Members now find the last registration in their own write-ahead log, and pass over older lists. A power cut within 0.1 s of a registration may so have to wait for every member.
- **One machine's word.** The nodes excused nobody unless two machines were sure. The members' copy of the rule had no such line.
- **An expelled node.** We believed the new rule right, and Spin refuted it after 16 million states. A node that is expelled but still runs could complete "every machine" with its own bookmark, although a start may leave it out.

The model has two copies and one node on each machine.
A tester, which was a model, soon lost writes in that gap. A new node stood for a machine whose other node was down, and a node that had moved out of a shared machine gave the third bookmark.
So "every machine" became "every node", and the log's changes of machines now count too. `RegroupedMachines.*` tests those rules, which the model still lacks. It also leaves out starts without the archive, which etcd's members never make with one of them absent.

A cluster on one machine cannot outlast that machine's old disk. One that has just gained a second is safe from the next pulse on. To wait for that pulse stopped all commits in a test that takes the archive away at that moment. [It now waits](bugs/second-machine-counted-too-soon.md).

## A site's own etcd

Its members ask nobody, so an old disk beside one that lagged overrules the third. No rule among the nodes can prevent that. They can only notice it and stop, and `recover` then has what was flushed.

| Option | Outcome |
| --- | --- |
| Nodes keep the log's tail, and give it back | [Built and undone](bugs/sites-etcd-lost-the-newest-log.md), since it caused two new losses. To be complete it would need the log's snapshot too, since a disk may be older than any tail. |
| Acknowledge once every member has the batch, or else after a flush | Ruled out by reasoning. A member dies just after a commit that all had. Another goes back before that is flushed, and the log loses only a pulse. The nodes stop, and `recover` drops the commit. |
| **Require `upwell etcd`** | It adds nothing to a commit, and leaves one set-up to test. It does nothing for a cluster that exists. |
| Close such a cluster once it is upgraded | Safe, but the upgrade of its last node would stop the model. Not built. |
| **There, acknowledge and show only what is flushed** | Nothing then rests on etcd's disks. It is slow, and no write succeeds while the archive is away. |

`upwell etcd` and `upwell up` leave a report in etcd. Without one, no node founds a cluster and `recover` does not begin one. Refusing to run would stop a cluster amid its upgrade, or after a power cut, and moving the log takes a full stop.
So an older cluster goes on, and `status` says that it is not supported. At first that was all, and it could still lose writes.

Now a commit on such an etcd counts as witnessed only once the archive's recovery point has it too. The committer asks for a checkpoint at once, which all waiting commits share. The gate holds readers back by the same rule,
and a commit is refused before it is logged if the archive is away. We had ruled out only the mixed rule above, and overlooked that its slow half is safe by itself. Each node takes etcd for a site's own until it has seen a report.
The rule holds from level 7, since a committer of 0.6.0 would leave a reader waiting for its next regular checkpoint. So a cluster amid its upgrade is as exposed as it was before. [That was mended later](bugs/sites-etcd-lost-writes-amid-an-upgrade.md).

The tester's script was run on three real nodes and three plain members, with a directory for the archive. Before, `recover` gave 1 where 11 had been acknowledged. Now it gave 11 in each of three runs.
The median write of one cell took 101, 108 and 219 ms, against 8.5, 7.7 and 9.4 ms on the same clusters while etcd held a report. Large writes, many writers and S3 were not timed.

`EtcdOfASite.*` tests it, and fails with the planted bug `trust-any-etcd`.

## Readers

[The gate](bugs/unwitnessed-commit-was-seen.md#readers) holds back what shows a commit that is not witnessed. Reading every request again found three more such answers: the lists of users, refusals other than that of a taken name, and the absence of what was made and deleted while many commits waited. They now wait too.

At first any edit held up the listing of every group. The gate now compares the catalogs from before and after the waiting commits, which costs only what has changed, and lets a listing pass if nothing in it differs.
That is sound only if none of those commits is witnessed yet, or something could have been made, acknowledged and deleted between the two. `UnwitnessedEdit.HoldsUpNoOtherGroup` tests it. The gate's cost was not timed again.

## What stays open

A machine that alone has read unacknowledged batches [cannot rejoin with its directory](bugs/unwitnessed-commit-was-seen.md#the-late-machine). Its disk and the log are just as they would be if the commit had been acknowledged and two disks had gone back.
To let it join would hide that loss, so we keep the stop. It loses nothing and gives no wrong answer.
