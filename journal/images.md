# Building images that cannot be wrong

Two bugs in `node/images.cpp` gave wrong cells. One showed in 1 simulator seed of 250,000, and the other
only to a reader of the code. Both had one cause: a root that lists no image of a chunk may mean that
nobody wrote it, or that it was dropped, or that its snapshot was released. A load that waited could meet
a newer root, and take the second for the first. Each caller had to check the catalog again afterwards, so
each way to share a result (the cache, a shared load, a helper, a retry) was a way round the check.

| Option | Why not |
| --- | --- |
| Check at every caller | It was right once both bugs were fixed, but only by an argument about each caller. |
| Tombstones in the index | A dropped petabyte would keep a billion rows. |
| **Choose all inputs at one instant, and refuse a root that may have forgotten the chunk** | Chosen. |

`Recipe::Choose` does not wait, and is the only code that reads the log's state to build an image.
`Assembler` waits, and is given only the recipe. So any result may be shared and cached. The cost is that
a snapshot's image of a step that has since been dropped and archived is cached on disk, not in memory.

The simulator seldom held a load for as long as a checkpoint takes. Now single archive reads stall, and
clients drop, overwrite and release what those loads are after.

| Deliberate bug | First seed that caught it, in one run from seed 0 |
| --- | --- |
| `skip-recheck`: any root is trusted. It had survived 500 seeds. | 91 |
| `cache-forgotten-state`: a snapshot's image of a dropped chunk is cached as its newest. | 1,733 |

## Chunks that cannot be built

A root must hold every commit up to its position, so one chunk with a lost base or piece stopped its
shard's write-back, and in the end every writer. These were weighed by reasoning, and only the last built.

| Option | Why not |
| --- | --- |
| Leave the chunk out of the root, and its commits in the log | The log could never be trimmed. |
| Archive a mark that says "lost" | It throws away the later writes, and restoring the object no longer helps. |
| **Archive the cells that are known, with a mask and the place of the missing base** | Chosen. |

Giving up a lost piece cannot be undone, and two disks that failed to mount look just like two that died.
So that waits for ten minutes, and until the journal is filling.
