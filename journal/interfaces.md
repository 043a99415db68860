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

**Exporting to Zarr.** For 26 MB of sea temperatures, zarr's default took 0.22 s of processor time and stored 13.6 MB. Blosc with zstd at level 1 and shuffle took 0.15 s and stored 9.3 MB.
So numbers are exported with Blosc.

## What each gained

These are single runs on four cores of a machine that others kept busy, with TLS and with the nodes' directories in memory. They were not taken in turn, and a repeat could differ by a factor of two.
So only large changes mean anything. Every answer was checked. Reads still passed a barrier. A star marks medians of three runs of 0.4.0 and its peers, which were taken earlier and on a disk. Times are in ms.

| Change | Case | Before | After | Best peer |
| --- | --- | --- | --- | --- |
| Opening | `open-5` | 39, 114 | 16 | 8.5, 11 |
| | `open-500` | 358, 517 | 137 | 215, 261 |
| | `open-tree-1000` | 19,501 | 4,847 | 4,623 |
| | `open-5`, `open-500` and `open-tree-1000` from cold | 129; 663; 37,680* | 37; 125; 7,532 | 112; 521; 31,950* |
| Loading | `step-of-500` | 963, 1,267 | 112 | 169, 217 |
| Writing | `write-5` | 50* | 37 | 11* |
| | `write-tree-200` | 7,315* | 419 | 822* |
| Serving | `http-zarr-1` | 3,192 | 1,445, 1,514, 3,090 | 675 to 794 |
| | `http-zarr-16` | 773 | 524, 603, 692 | 191 to 269 |
| | `dap-point` | 7.0 | 3.9, 4.0, 5.9 | 2.1 to 2.6 |
| | `dap-1`, which did not gain | 4,596 | 4,380, 5,150, 5,441 | 722 to 1,205 |
| Opening an archive | `archive-first-map` | 305 | 54 | 18 |
| | `archive-series` | 549 | 282 | 101 |
| | The same two from cold | 413*; 1,609* | 179; 864 | 170*; 815* |

On a disk, a tree of 200 groups took 1,485 ms with shared commits alone, of which 480 were the comparisons of labels. With those made together and the times remembered, it took 549 ms.
An append after 400,000 steps took 37 ms of the client's processor time, and now takes 3.9.

0.4.0 was seen to fetch 1.8 times the stored bytes for a large read of an archive. Now it fetches 135 MB for an array that has 135 MB, also from a slow archive. No change here was aimed at that, and its cause is not known.

## The second round, with notaries

The figures of this section are from a busy machine, with each change alone. They are medians of repeats in one process, unless a range is given.

**Observations.** Points were bundled by chunk only if they had the same steps, so 10,000 observations were 10,000 selections to cut, route and count. They now share a bundle.
The box around a bundle may include a dropped step that nobody asked for. A read that is refused for that is made again with a bundle for each step.
Steps that share no chunks stay plain boxes, which helpers and excerpts can serve. Python also sorts the points by one number, in place of a key for each dimension.

| Points | Processor time of the client | Of the nodes |
| --- | --- | --- |
| 10,000, through xarray | 22.5 ms, now 7.6 | 46.5 ms, now 12.8 |
| 300,000 | 615 ms, now 201 | 1,025 ms, now 70 |

**A loader from cold.** One that declared its samples was slower than one that did not, though it read the same 314 MiB. We guessed that chunks were loaded twice, and they were not.
A busy archive loads nothing for a guess, and the stream then took a sample's variables one after another, while a plain load read them together. The stream now takes them together too.
It took 2.9 to 3.1 s, and takes 1.74 to 1.80, which is 87 to 90% of the archive's rate. Letting guesses load from a busy archive was not tried, since that rule protects other readers.

**Large slices.** Reading ahead was slower than reading on demand for slices of 15 MB and more. NumPy asks for huge pages, and our buffers did not. They now do from 4 MiB.
A sweep of 1.4 GB in slices of 15 MB had 160,000 page faults and has 800, and took 1.03 s and takes 0.51. With 52 MB, it took 0.98 s and takes 0.75, against 0.50 to 0.55 on demand, so a reader that never thinks still loses.

**Serving.** A chunk passed two barriers: one for the array's length, and one for the listing that follows the read. That listing shows growth too, so the read now only asks the notaries.
A point over OPeNDAP took 6.0 to 6.2 ms and takes 3.9. For whole chunks the gain was within the noise.

**Starting a local cluster.** It took 0.6, 1.7 or 2.7 s, by chance. We guessed at etcd's election. But a pause after starting the founders changed little, and pauses between them cured it.
That fits etcd's check of its peers, which gives each that listens a second to answer. Each founder now starts once the one before has made its log. Ten starts took 0.6 to 2.8 s, and twenty now take 0.5 to 1.0.

**Importing** no longer loads asyncio and multiprocessing, of which the first took 24 ms. The scorecard had also compiled the package's source at each import, and not the peers'.

## What is still behind

The target for a warm case is 1.5 times the best peer, plus two round trips and any barrier or commit that it needs. These miss it, in the same run.

| Case | Upwell | Best peer | Cause |
| --- | --- | --- | --- |
| `series-layout` | 3.9 | 0.09* | It asks the log for the layout's cover before each read. The peer has the chunk in its process. |
| `observations-10000` | 117 | 4.8* | Not profiled below Python, which takes a tenth. |
| `append`, of 50 variables | 34 | 4.0* | Most is the commit. The peer neither compresses, syncs nor replicates. |
| `loader`, and from cold | 2,253; 3,234 | 711*; 1,956* | The cells exceed the nodes' memory, so they are decoded, encrypted and copied, all on the same four cores. |
| `dask-mean`, and from cold | 1,928; 2,238 | 520*; 1,401* | The nodes take as much processor time as dask does. |

So do `write-1GB`, the imports and exports of Zarr, backups and restores, and in the first table serving and the warm reads of an archive.
