# After a container had moved, both copies lay on one host

**Found** by two testers, which were models.

**How it showed.** Containers ran on two hosts, and one was started again on the other host, with its directory. When its old host later failed, writes were acknowledged with both copies on one host, and `status` said safe. That host's disks then took acknowledged cells with them.

**Cause.** A node that registered under another kernel was taken as proof that its old kernel had ended. The cluster then seemed to have one host, and each container counted as a machine.

Reading found a second way. The log asked for two machines only if the shard's two homes were on two. After a move they may share one, and they keep doing so while the other host is down.

**Fix.** From level 8 on, a kernel is taken for ended only if it was the cluster's only one, and no node has registered the new one. That is all that the rule was for: a container that stays down after the only host's reboot must not pass for a second host.
A move from the only host to a new one looks just the same. So a member that finds its kernel marked logs `kernel_runs`, and so does any registration under that kernel. The log also asks for two machines whenever the cluster has two, wherever the homes are.

| Option | Verdict |
| --- | --- |
| Mark only the nodes that are down | Both testers proposed it. It fails when the old host loses power later, and when a container is moved because its host has failed. |
| Count a kernel while one of its members is in good standing | After a reboot all old members are, so each reboot of a single host would move shards about. |
| Take the nodes that are down to be on the new kernel | After a power cut, one moved container would join two hosts again. |
| **Mark only the only kernel, and let its members refute that** | Built. |

A tester, which was a model, broke the first form twice. It marked only the registering node's former kernel, so a new node that came first after a reboot left a dead container as a second host, and all writes stopped. Now any new kernel marks the only one.
And after `recover`, kernels did not count until their nodes had registered again, so both copies could lie on the host that started first. They now count throughout.

**Cost.** One record when a cluster of one host gains a second.
If the only host dies and its containers start on another, that still looks like a reboot. `status` then says that all are containers of one host, which is true of those that run. Until an upgrade is over, the log keeps the old rule.

**Tests.** `MovedContainer.*`, which fail with the planted bug `take-move-for-reboot`.
