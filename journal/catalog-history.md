# Snapshots that copy nothing, and a catalog of ten years

## The problem

A snapshot copied its group's entries on every node, and again at each restart. So 1,500 snapshots of
20,000 arrays stalled the log. The catalog's limit of 16 MiB was what kept other costs small: hashing it
at each checkpoint, encoding it twice, and listing a whole group only to see whether it exists.

## Snapshots

| Option | Why not |
| --- | --- |
| Keep the whole catalog of that moment, which shares its nodes | Taking one is free, but it pins the old entries of unrelated arrays. Storing the state and bounding its size then need differences between trees. |
| A slice of the tree by name | Reads come by array id, and ids are not ranges. |
| Stamp each entry with the version that made it | A state stored by 0.1.0 has no stamps, so a node that loads it would differ from one that replays. |
| **Keep a name's former entry at its first edit under a snapshot** | Chosen. |

The others were ruled out by reasoning. The history is stored as it is, and its size is what snapshots
really hold. A snapshot from level 1 keeps its copy, since that level's limits were judged by it.

Write-back asks who still sees which arrays, and had built a map for each snapshot. It now lists each array
once, under its newest viewer. An older snapshot enters an index page's fingerprint by its version alone.
That may sweep a page that the snapshot never touched, but only when the page has images from both sides of it.

## Size

- The catalog's hash is a running sum over its entries.
- An array's attributes are one packed block, which equal sets share.
- The state is encoded on another thread, in compressed pages.
- A listing says how many levels it wants. Opening `forecast` had fetched every array below it, and so had
  each append to a cycle, to look for dimensions of the groups above.

From Python on three nodes of a busy 32-core machine, in one run. Each cycle has 30 arrays with nine
attributes, one of which differs each day. The times of calls are medians of nine.

| Cycles | 30 | 365 | 3,650 |
| --- | --- | --- | --- |
| Catalog, MiB | 1 | 10 | 102 |
| Resident memory of a node, MiB | 33 | 49 | 244 |
| Open a group, ms | 3.7 | 3.4 | 3.1 |
| Set an attribute, ms | 1.8 | 2.9 | 2.4 |
| Take and release a snapshot of all, ms | 8.6 | 9.9 | 7.7 |
| Flush, s | 0.15 | 0.22 | 0.50 |
