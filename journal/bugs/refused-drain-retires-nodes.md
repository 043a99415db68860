# A refused drain retired nodes

**Found by** a tester, which was a model, on 0.3.0 (`refused_drain_retires_nodes`).

**How it showed.** `upwell drain MACHINE` exited with 2, saying that fewer than two nodes would be left. It had retired two of that machine's three nodes for good.

**Cause.** The command asked for each node alone, and the log refused only the last.

**Fix.** The request names all of the machine's nodes. The committer tries them on a copy of the log's state, and logs all or none, one request at a time. It costs nothing.

**Fixes that failed.** Counting in the command missed nodes that were both down and draining, founders that had never joined, and drains that raced. That count stays only for
a committer of 0.3.0. Refusing any one node whose whole machine could not be spared also refused a single node that can go, as
`LateFounder.KeepsTheSecondMachineFromBeingDrained` showed.

**Tests.** `tests/cluster/test_drain_machine.py`.
