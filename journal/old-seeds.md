# Four seeds that had failed, and had not been traced

A seed tells another story after each change, so one that passes again proves nothing. We built the simulator on seven old trees, without optimization, and ran all four seeds on each.

| Seed | Fails on | What happened | Today |
| --- | --- | --- | --- |
| 527 | `25b3ea46`, `d13d43da` | [A disk that gave errors held up commits.](bugs/failed-disk-held-up-three-copies.md) | It was still there, and is fixed. |
| 219 | `6c092336`, `9c6c2a20` | [A cache that could not shrink grew.](bugs/cache-grew-when-it-could-not-shrink.md) | It was still there, and is fixed. |
| 208 | The same two | The archive lost its marker and its pulse for good. Then two disks were wiped, and all nodes crashed. They waited for `trust_log_through`, and said so. | That wait is right, as in [seed 360](spare-notaries.md). |
| 956 | None | A read took 2.8 s. | Not traced. |

The other trees were `0e54e615`, `e5bcf4f8` and `bf8d6b1e`. The branches of that time were rebased, so the tree of 956 may not have been kept.
On `0e54e615`, seed 527 has a read of 2.7 s. Its three nodes took 3.4 s to replace a dead committer, with a timeout of 1 s. That looks like the stretched timeout which `d04d3070` ended, and 956 may have been the same. Neither was confirmed.

The simulated operator of 208 did not give that word. It now does, also if nothing outside `cluster/` was lost.
