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
of a step. So requests name each tile of weights by digest, and bring it only when a node lacks it. The
price is that stored weights are not read at the reduction's version.

## Very large reductions

The client holds every piece's partials until the versions agree. Past 256 MiB of them it works in batches,
under a snapshot.
