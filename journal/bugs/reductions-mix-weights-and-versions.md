# Reductions took other cells' weights, and labels and packing of other versions

**Found by** two testers, which were models, in 0.5.0. One read the code, and its recorded check met the first bug by chance too.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With `time` last, up to 96% of weighted means over time were wrong, in plain use. | `FoldAs` copied a row's weights as if their stride were one. It is not if a chunk has one of a block's several steps. | It heeds the stride. |
| The last bits of a sum depended on the partition. | A node merged the parts of a large packed chunk straight into its block, where a client merges whole chunks. | Parts are merged into their chunk first, and plain images are cut like packed ones. |
| A commit changed cells and `scale_factor` together, and the mean of 10 came as 1 or 100. | The attributes were read first, and nothing tied the cells to them. | They are read again afterwards. If they differ, the reduction is made anew in a snapshot. |
| A commit turned `lat` and the cells round, and a mask for 60° took −60°. | The labels were read outside the reduction's version. | Weights that go by stored labels take a snapshot, as stored weights do. |
| Stored weights were of another version if opened by another node's address. | "One cluster" was judged by the addresses' text. | By the cluster's id and life. |
| An unrelated top-level array `lat` moved a top-level array's weights. | Only assignments knew that such arrays are unrelated. | `coordinate_of` knows it. |

**Cost.** A reduction that decodes asks for the attributes twice. One whose weights go by labels takes and releases a snapshot, and so needs the right to read the group that holds them.

**Left.** An array has no version of its attributes, so the second look compares their values. Two commits within one reduction, of which the second puts the first's attributes back, would pass unseen.
We did not reproduce that.

**Tests.** `tests/python/arrays/test_reduce_weights.py`. Each failed before its fix.
