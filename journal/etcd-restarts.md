# Restarting etcd when a disk may be old

An etcd member that returns under its old identity, having forgotten what it acknowledged, can help to
elect a leader that lacks acknowledged writes. An empty directory is easy to see. An old one, from a
backup or a rolled-back volume, looks like that of any member that lagged.

| Option | Why not |
| --- | --- |
| Stamp the directory at each start | A copy taken while the member runs has the right stamp. |
| Compare inode numbers or change times | A volume's snapshot restores them too, and moving the cluster changes them. |
| `--force-new-cluster` on the best member | It cuts the log at that member's commit index, which lags what was acknowledged. |
| Always replace a stopped member | Needs a quorum, and after a power cut there is none. |

These were ruled out by reasoning, not built.

`up` does not try to tell. While two members run, it always replaces the third: remove, add as a learner,
promote. With fewer, it reads the last term and index in each stopped member's write-ahead log, and starts
the longest logs until just two members run. Unless two disks are old, the longest log has every committed
entry, and a quorum of two cannot elect a leader without its vote. Once they have committed a write, the
third is replaced. If all three logs end alike, as after `upwell down`, all three simply start.

The cost was expected to be about 5 s, which is how long etcd refuses membership changes after a member
connects. With that check off, and a write through each remaining member in its place, etcd 3.4.23 on
loopback took, in single runs:

| Case | Time until etcd is whole |
| --- | --- |
| All three stopped, logs alike | 0.3 s |
| One killed, emptied or corrupted, or two killed | 1.0 to 1.3 s |

`tests/cluster/test_up.py` builds the dangerous history: a write that only members 1 and 3 hold, after
which member 1 is rolled back.

On separate machines no one process sees all three logs. At first `upwell etcd` only refused an empty
directory, and left a rollback to the operator, who may not know of it. Now it follows the same rule as
`up`: until it starts etcd it answers on the peer port with the end of its log, and asks the others for
theirs. `tests/cluster/test_deployment.py` builds the same history.

The price was that two stopped members did not start without the third, until [the nodes' bookmarks spoke for them](bugs/two-etcd-members-wait.md).

Always replacing the third member turned out to lose writes, and is [no longer done](bugs/etcd-restart-wipes-a-sound-member.md).
