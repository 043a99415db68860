# A branch that was lost

The branch `lead` (f924b808) followed 0.5.0, with features, speed work and fixes. It never passed CI, and its commits are gone. Only a summary is left, which names these bugs.
Its testers were models. Few of the bugs were reproduced again.

| Bug, as far as it was described | What is known since |
| --- | --- |
| A loss of snapshots, two losses in etcd, and wrong answers of the mirror and of history | The branch had fixed them. Bugs of each kind were found in 0.5.0 and fixed, but we cannot tell that they are the same. |
| An old disk is not caught if two machines go back while a third stays away, or with a site's own etcd. | The first is beyond the promises. The second has [its own entry](bugs/old-disk-under-a-sites-etcd.md). |
| A new committer expels busy nodes in a cluster of 256. | [One likely cause](bugs/mismatches-with-etcd-and-udp.md) is mended. |
| A repair overran 120 s in the simulator's seed 1039. | Seeds have since been dealt anew. |
| Ranks get a needless `OutcomeUnknown` after the committer is killed. | [Fixed](bugs/rank-in-doubt-after-a-new-committer.md). |
| A plain `backup` waits on a full archive. | It fails with the cause. |
| A snapshot's cells that came early outlive a revocation. | The protocol's page says so. |
| Two rolling restarts had calls of up to 18.5 s. | Unexplained. |

The branch freed a full archive by trimming its recovery point, so that a replaced dataset could have neither version after the loss of etcd. [Today's way](freeing-a-full-archive.md) does not.
