# Reductions and gathers are projections of a read

## The problem

An area mean sent every cell to the client. Scattered points went as one piece for each point and chunk,
and were 3 to 4 times slower than Zarr.

## One protocol

A reduction needs all that a read has: freshness, one version across nodes, retries, admission and hints.
A method of its own would have been a second copy of those rules. So a read may carry a *projection*, which
changes only what is sent of each piece. A retry replaces a piece's partials, and they are merged at the end.

## The same bits anywhere

| Option | Verdict |
| --- | --- |
| A node merges all of its chunks | The least traffic, but the order of additions follows the placement. |
| Exact or binned sums | Free of order, but by their usual costs several times slower and larger. Not built. |
| Partials for each chunk | Fixed order, but a mean over time of one-step chunks sends 16 bytes for each 4-byte cell. |
| **Blocks of up to 16 MiB along time** | Chosen. The grid of blocks follows from the chunk shape. If a block's chunks lie in several shards, the client merges them by the node's steps. |

## Weights

The first sketch read the weights as a second array on the nodes. Users hold them in NumPy, though, and a
2-D array's chunks lie on other nodes than the field's. Sending them with each request costs twice the cells
of a step. So requests name each tile of weights by digest, and bring it only when a node lacks it. Stored
weights are therefore read first, under a snapshot, as a sum over no dimension. That decodes them by the same rules,
and costs 16 bytes a weight.

## One decoding

In 0.2.0, Python read the attributes and passed the packing down, so C and Fortran reduced packed counts. The
client library now reads them (`api/coding.cpp`), by xarray's rules, and every language goes through it.

The accessor has another question to answer: how *this object* decodes, which need not be what the attributes say.

| Source of the answer | Verdict |
| --- | --- |
| The variable's `encoding`, as in 0.2.0 | Anyone may edit or drop it. The mean was -7,303 for 285. |
| The attributes at the time of opening | Wrong after `mask_and_scale=False` and `decode_cf` with other attributes. Not built. |
| **The functions in xarray's lazy layers** | Chosen. They are what loading would run. A layer that is not recognised sends the call to xarray. |

Labels, attributes and types come from running xarray's own reduction on a stand-in of one cell along each reduced
dimension, so there are no rules of ours to drift from xarray's.

A sum of integers wrapped at 64 bits. A second pass in floats would have doubled its cost, and wider partials would
have changed the wire. An exact sum never used its plane of counts, so that now holds the same sum in floats. If the
two are about 2^64 apart, the sum has wrapped. A node of 0.2.0 still sends counts there, so a wrap among its cells
goes unseen until it is upgraded.

## Very large reductions

The client holds every piece's partials until the versions agree. Past 256 MiB of them it works in batches,
under a snapshot.
