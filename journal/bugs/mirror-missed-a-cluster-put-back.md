# A mirror missed that its cluster had been put back

**Found** before 0.5.0, whose README listed it.

**How it showed.** A cluster was put back to a copy, and all its nodes restarted again before the mirror next ran. The mirror kept the undone cells.

**Cause.** A copy that is started gives itself away by a start that the mirror has not seen. But the state kept only each node's last start.

**Fix.** From level 6 on it keeps the last 256 starts of any nodes. The last one before the mirror's version must be one that the mirror knew. If none is left from before then, the update compares all chunks.

Comparing all chunks after every full restart would have needed no change to the log. But it reads the whole dataset, and overwrites cells that may survive only in the mirror.

**Cost.** Up to 4 KiB of state. A mirror that has not updated its copy since before the upgrade compares all chunks once.

**Tests.** `test_a_mirror_is_set_back_only_on_request` in `tests/cluster/test_mirror_faults.py`, whose last case was expected to fail, and `test_all_is_compared_once_the_cluster_has_forgotten_its_starts`.
