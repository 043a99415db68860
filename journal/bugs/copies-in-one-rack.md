# Both copies lay in one rack, and `status` said safe

**Found by** a tester, which was a model, on 0.3.0. Another model inferred the case of containers from the manual.

**How it showed.** Racks that were named on a running cluster moved no copy. After a full start with one machine missing, stand-ins stayed in
their partners' rack. Either way the loss of that rack lost acknowledged writes (`racks_named_later_are_ignored`,
`stand_ins_keep_both_copies_in_one_rack`). Containers with host names of their own counted as machines, so both copies could share a host.

**Cause.** Three places judged whether two copies were too close, and each knew a different part of the rule. New homes were planned only for a shared
machine. A seat that existed was kept whatever its rack. `status` never looked at racks.

**Fix.** `Spacing` in `placement/spacing.h` ranks a pair of nodes by what they share: a machine, a kernel or a rack. Homes are planned anew, and a stand-in
is replaced, whenever another node would rank better. `status` counts `shards_in_one_rack`, and is not safe while there are any.

**Cost.** Such a change moves shards. While only one rack is up, `status` says that the data is at risk, and `--wait` waits. Writes go on then, since the manual
says that other racks take over.

**What is left.** Nothing tells a guest that it shares its host with another virtual machine, so those still need `machine`.

**A wrong idea.** I first meant to use the boot id as the default rack. On one kernel, a node that named a rack or was not yet upgraded would then have drawn a copy
of every shard. So kernels count only where two different ones are known.

**Tests.** `tests/scenarios/racks_test.cpp`.

Two admitted cases of a false `safe` needed nothing more. A drain that left both copies on one machine is [refused](../simulation.md), and `LateFounder` in
`found_bugs_test.cpp` covers it. The answer that depended on which node of a mixed cluster gave it needed a node of 0.2.0, which cannot run beside this release.
