# The baseline

Commit `53ad2e1`, "Baseline: the main job runs end to end", is what later versions are measured
against.

`forecast`, `small`, through `benchmarks/replay.py`, on a quiet virtual machine with 32 AMD EPYC
cores. It ran in turn with the peer. No read was wrong, no operation failed and no cell was lost.

| Seed | Stall share | Slowdown, p99 | Ready | Read p50 / p99 / max, ms | Step, ms | Freshness, ms | The peer's stall share and step |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 101 | 0.86% | 1.053 | 99.1% | 0.51 / 3.3 / 205 | 64 | 72 | 3.20%, 573 ms |
| 102 | 0.81% | 1.034 | 99.0% | 0.53 / 2.1 / 35 | 59 | 67 | 2.43%, 447 ms |
| 103 | 1.23% | 1.095 | 98.9% | 0.50 / 3.5 / 341 | 56 | 61 | 2.43%, 464 ms |

The baseline already had leases, write-back, and readahead along each reader's stride over LRU. It
had no eviction by forecast and no helper nodes. Only `forecast` was measured on this very commit;
the other five workloads were measured on later ones.

Do not compare with its own `upwell bench`, whose driver made reads wait behind writes
([bottlenecks](bottlenecks.md)).
