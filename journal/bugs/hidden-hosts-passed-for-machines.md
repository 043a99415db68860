# LXC containers of one host passed for machines

**Found** by a tester, which was a model. It made LXC's mount by hand, and nobody has run a real LXC.

**How it showed.** LXC mounts a random id over the kernel's `boot_id`. Four such containers on two hosts counted as four machines. Some shards had both copies on one host, while `status` said safe, with one failure to spare.

**Cause.** The id was believed wherever it came from. Nor did `status` say that nothing shows a virtual machine's host.

**Fix.** Two nodes are shown to be apart by their kernels' own ids, or by the operator's `machine`. A node that has neither reports it. Among several machines the data is then not safe, no failure is to spare, and the verdict names the nodes and the setting.
Equal ids still join nodes, wherever they come from. `status` also says when all machines are containers of one host, and which nodes may be virtual machines and set no `machine`.

| Option | Verdict |
| --- | --- |
| Refuse to start | It would stop clusters that are right, with one container on each host. |
| Count all such nodes as one machine | Beside one named machine, that one would hold a copy of everything. Alone, they would lose what their names give. |
| Tell kernels by the time of their boot | A step of the clock changes it, and so does a time namespace. |
| Call virtual machines unsafe too | The manual has always asked for `machine` where they share a host. Every cluster in a cloud would be at risk for ever, with no name to give. |

**Cost.** `healthy` now always implies `safe`, also amid an upgrade from 0.4.0. `status --wait` still succeeds in both cases, since no wait can end them and upgrades rely on it.

**Left.** Copies can still lie on one hidden host, since nothing tells the nodes better. A sandbox with a procfs of its own, as gVisor has, passes for a kernel.

**Tests.** `Health.AHiddenHost…`, `Health.SaysWhatItTakesForGranted…`, and `test_a_container_that_hides_its_host_is_not_safe_until_it_is_named`.
