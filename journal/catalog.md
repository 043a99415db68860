# A catalog that edits do not copy

Checkpoints, snapshots and requests under way each hold the catalog as it was, so an edit made a new one,
by copying four `std::map`s. It then summed every entry's size and compared the dimensions of a whole group.
Creating arrays one by one was quadratic.

| Option | Why not |
| --- | --- |
| Edit in place, with an undo list, and copy only for those who hold it | A snapshot or a waiting request between two edits still costs a whole copy. |
| The library immer | Debian 12 lacks it, and its maps have no order. Groups are ranges of names. |
| **An AVL tree whose copies share nodes, and running counts** | Chosen. |

The first two were ruled out by reasoning. Milliseconds for each `create_array` in one group, from Python,
on three nodes and four busy cores, in one run each:

| Arrays so far, in thousands | 0 to 4 | 4 to 8 | 8 to 12 | 12 to 16 | 16 to 20 |
| --- | --- | --- | --- | --- | --- |
| Copying | 4.1 | 6.4 | 9.0 | 14.1 | 20.9 |
| Sharing | 2.9 | 3.0 | 3.2 | 3.4 | 3.2 |
