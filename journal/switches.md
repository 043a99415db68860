# Switches that are off by default

A switch stays only if somebody has a reason to turn it on. Each says so where it is defined. These have no entry of their own,
and their costs were not measured for this one.

| Switch | Why it stays | Why it is off |
| --- | --- | --- |
| `archive_rate` | A site may have a quota on its shared file system. | The nodes find the archive's rate by themselves. |
| `archive_latency`, `link_rate` | The benchmarks and fault tests imitate slow hardware with them, without root. | They only slow a cluster. |
| `backup --quick` | A full backup reads all of its destination again. | Damage there would go unnoticed until a restore. |
| `backup --no-flush` | A backup must be possible while write-back is stuck. | It would lack acknowledged writes. |
| `--allow-missing`, `recover --discard-etcd`, `lost --accept` | After faults beyond the promises, there must be a way back to work. | Each gives data up, which the store never does by itself. |
| `UPWELL_SANITIZE` | CI runs the tests under it. | It slows the code. |

`prefetch = eager` was a candidate for removal, since no site should run it. It stays because 0.3.0's manual offers it, and it is
the plain read-ahead against which [the learned policy](prefetch.md) is measured.
