# A drain just after a reboot held up overwrites for good

**Found by** the simulator, in three of about 2,000 seeds, before any release had notaries.

**How it showed.** All machines rebooted, and nodes that had sat on the panel were drained within seconds. Overwrites then waited until an operator ran `drain --dead`.

**Cause.** After a reboot, only the node itself can say that its old notary has ended, and its word counts once the panel has faded. A drained node exits, and took its word with it.

**Fix.** The drain of a node that is up ends only once the panel no longer seats it.

**What is left.** A node that is down can still be drained from under the panel. If a majority is then missing, `status` asks for `drain --dead`.

**Test.** `tests/scenarios/drained_notary_test.cpp`.
