# A refused drain retired nodes

**Found by** a tester, which was a model, on 0.3.0 (`refused_drain_retires_nodes`).

**How it showed.** `upwell drain MACHINE` exited with 2, saying that fewer than two nodes would be left. It had retired two of that machine's three nodes for good.

**Cause.** The command asked for each node alone, and the log refused only the last.

**Fix.** The command counts the nodes that would stay before it asks for the first.

**A fix that failed.** I had the committer refuse any one node whose whole machine it could not spare while founders are missing. That also refused a single node that
can go, as `LateFounder.KeepsTheSecondMachineFromBeingDrained` showed.

**What is left.** The committer still judges each node alone. So some nodes can be retired before a refusal if founders have never joined, if another node is both down and being drained, or if two drains race.

**Test.** `tests/cluster/test_drain_machine.py`.

`test_a_refused_drain_retires_no_node_while_another_is_down_and_draining` in `tests/cluster/test_open_bugs.py` shows
the second case that is left, and is expected to fail.
