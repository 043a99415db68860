# An old etcd that woke took over the recovered cluster

**Found** on 0.5.0 by a tester, which was a model.

**How it showed.** Two of three members froze, and the cluster was recovered on a new etcd. When they woke, the new members and the nodes went over to the old etcd, and stayed down.

**Cause.** etcd derives its identity from the founders' addresses and a token, and Upwell gave none. The search for the roster pooled both etcds' answers, and took the highest generation.

**Fix.** One founder draws a token: the first, or the next if a majority has waited 5 s for it. The others read it from that founder's list of members, where it shows in the names of those that have yet to start.
Answers of two etcds never add up. One with the founders' roster is the newer. A founder does not even call the members of a roster from before its founding.

| Option | Why not |
| --- | --- |
| Let later founders join as to an existing etcd | etcd wants the cluster's version for that, which takes a leader. This is from memory of its source, and was not tried. |
| Derive the token from the archive | etcd's machines may not see it, and it changes between the founders' starts. |
| Have the operator pass one | Every script that founds a cluster would have to change. |

**What failed.** With the token in a member's own name too, the name changed at its next start.

**Cost.** Founding without the first machine takes 5 s more. If that machine starts in the very moment in which the second draws a token, it is left out until it is restarted.

**Tests.** `test_each_founding_has_an_identity_of_its_own_which_a_late_founder_shares` and `Succession.AnEtcdFromBeforeARecovery*`.
