# Containers of one host passed for several machines

**Suspected** by the model that mended [the margins](margins-that-were-not-there.md), and reproduced by another in the simulator.

**How it showed.** Six containers ran on two hosts, with no `machine` set. One host failed, and writes were acknowledged with both copies on the other. On three hosts, two of them gave all three bookmarks.

**Cause.** `status` joined nodes that share a kernel. Copies, bookmarks and notaries went by `machine` alone.

**Fix.** `FailureUnits` is the one rule. From level 6 on the log works out each node's unit with it, and `ShareMachine` answers by that, for all who ask.

A kernel's name changes with each boot, which is why the log had not used it. On a single host, a container that stays down after a reboot would pass for a second host, and all writes would wait for it.
So when a node registers under a new kernel, the log marks the old one as ended for all that shared it. Kernels count only while two have not ended.

**Cost.** Containers on two hosts take no writes while one host is down, just as two machines do.

**Left.** A node that moves from one of just two hosts to the other makes the first look ended, until a node there restarts. Copies still prefer other kernels meanwhile. That [lost data](moved-container-joined-two-hosts.md), and is mended. Nothing shows that virtual machines share a host.

**Tests.** `Racks.ContainersOfOneHost*` and `Racks.AContainerThatStaysDownAfterRebootsIsNoSecondHost`.
