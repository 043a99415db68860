# The interfaces: waiting once

## The problem

Users call xarray, dask and `upwell serve`, and not the read path. Beside Zarr, Icechunk, TensorStore, netCDF and ADIOS2, 0.4.0 was behind
the best of them in most such calls, by up to 55 times. The scorecard's rows `interfaces/*` time them. Profiles showed that most of the gap was no work
at all. A call waited for the cluster once for each variable, group or listing, and each wait was a barrier or a synced commit.

## What was changed

**Opening.** Each array was opened by a request of its own, though the listing had just brought all that it says. A listed array now carries its entry, and opens
with no request. Each coordinate was read up to four times, for the guard against restarts, for its two ends and for xarray's index. All coordinates of a tree are now
read once, and together. A pool of threads was tried first, but it still makes a request for each array, and its threads compete for Python's lock.
A cache of connections by URL was rejected: it would outlive a changed token, and handles of one process share their sockets already.

**Loading.** xarray asks a backend for one variable after another.

| Option | Verdict |
| --- | --- |
| Guess the other variables at the first one's read | Their cells would be older than their own reads, so each would still need a round trip. |
| Load the variables in a pool of threads | A client has eight lanes, and the threads compete for Python's lock. |
| **Wrap `Dataset.load` and `DataTree.load`, and start all plain reads in one native call** | Chosen. The cells are read after the call began, and are forgotten when it ends. The guards against restarts run as before. |

**Writing.** Small arrays of a new dataset now share a commit. That alone made a tree no faster, because a commit compared the stored labels of its coordinates
one after another, with a barrier each. They are now compared together. What was left was xarray's encoding of times, which ran twice for each group.
Short axes are now remembered by their values.

**Appending to a long run.** An append fetched all labels, to refuse one that repeats. A cache of them would need to know that no other client has
filled a missing one, which the log does not record. So where steps can only go to the end, the nodes are asked for the greatest label. Labels that rise from above it
cannot repeat, and any others are checked as before. The nodes' work still grows with the run.

**Serving.** A chunk took four listings, before and after its read. Remembering them with no check would serve a renamed or overwritten array. Now a request goes by the remembered
ones, and lists its array once after the read. If the log has the version that it had before any of them was made, they were all true. Otherwise the request is
made again in the old way, and nothing is remembered until the log has rested for a whole request. While the log keeps moving, a request so costs five listings.
For OPeNDAP, the netCDF library's own decoding takes 5.9 ms of processor time for a reply of 1.3 MB, which is more than the server and twice the peer's whole read.

**Opening an archive.** We guessed that the first read waited for heartbeats, and made them quick for the first 250 ms. That alone gained nothing. A trace of the log showed that the
two nodes raced to register, and that the loser paused for 100 ms. The second now starts once the first leads. What is left is the start of a process and of two nodes.
