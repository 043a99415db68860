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

## All rows, in turn

`2f9777c2`, before the second round, and `489dfe01`, after it, ran in turn on a machine of 32 cores that did nothing else, with TLS and default settings. Each row had four cores.
Up to eight rows ran side by side and shared the disk. Times are in ms. A range is of three runs with one seed, and any other figure is of one. The peer's are from the later commit's runs.
The first run of the earlier commit often waited for its host, so its single figures are too high, and show no gain by themselves.

`interfaces/files` is missing. It failed for both commits with errors of the netCDF library, and the end of its output does not say for which store. It passed three times on another machine.

| Case | Before | After | Best peer |
| --- | --- | --- | --- |
| `open-5` | 17.9 to 27 | 13.7 to 22 | 6.91 to 9.76 |
| `open-500` | 118 to 200 | 112 to 188 | 194 to 306 |
| `open-500-dask` | 310 to 387 | 315 to 469 | 368 to 549 |
| `step-of-500` | 86.7 to 145 | 90.4 to 112 | 113 to 167 |
| `import-package` | 187 to 283 | 211 to 269 | 188 to 257 |
| `first-answer` | 253 to 317 | 237 to 263 | 187 to 240 |
| `first-answer-xarray` | 1,194 to 1,305 | 1,115 to 1,250 | 1,057 to 1,138 |
| `open-tree-1000` | 5,742 | 4,325 | 4,610 |
| `point` | 0.296 to 0.377 | 0.308 to 0.455 | 0.151 to 0.159 |
| `map` | 0.606 to 0.76 | 0.579 to 0.735 | 0.208 to 0.228 |
| `point-xarray` | 0.692 to 0.927 | 0.798 to 0.941 | 0.64 to 0.695 |
| `map-xarray` | 0.934 to 1.19 | 1.09 to 1.36 | 0.674 to 0.761 |
| `map-sweep` | 0.26 to 0.365 | 0.282 to 0.353 | 0.185 to 0.2 |
| `series` | 6.84 to 10.4 | 5.62 to 7.1 | 1.13 to 1.17 |
| `series-layout` | 2.93 to 3.22 | 2.66 to 2.94 | 0.217 to 0.275 |
| `whole-variable` | 145 to 181 | 142 to 177 | 87.2 to 98.3 |
| `observations-10000` | 33.2 to 38.1 | 9.91 to 12.5 | 4.91 to 7.56 |
| `stations-1000` | 86.7 to 101 | 87.4 to 130 | 203 to 215 |
| `dask-mean` | 1,713 | 1,702 | 1,274 |
| `dask-mean-workers` | 3,478 | 3,006 | 3,014 |
| `dask-climatology` | 4,384 | 3,658 | 3,335 |
| `node-mean` | 587 | 698 | 990 |
| `dask-rechunk` | 1,284 | 1,555 | 955 |
| `up-write-read` | 1,661 | 1,293 | 519 |
| `write-5` | 91.9 | 57.5 | 15.1 |
| `write-500` | 945 | 770 | 2,334 |
| `write-tree-200` | 737 | 717 | 1,581 |
| `write-1GB` | 2,266 | 1,977 | 995 |
| `write-1GB-workers` | 2,679 | 2,439 | 1,936 |
| `append` | 61.3 | 42.1 | 7.21 |
| `append-long` | 19.6 | 15.8 | 0.298 |
| `append-xarray` | 98.2 | 83 | 327 |
| `loader` | 1,271 | 1,139 | 709 |
| `loader-plain` | 881 | 793 | 795 |
| `loader-patches` | 285 | 308 | 445 |
| `backup` | 1,107 | 1,047 | 407 |
| `restore` | 1,487 | 1,167 | 394 |
| `archive-first-map` | 75.3 | 78.7 | 19.7 |
| `archive-series` | 218 | 227 | 112 |
| `archive-mean` | 937 | 796 | 578 |
| `http-zarr-1` | 2,213 to 2,694 | 1,736 to 2,156 | 670 to 796 |
| `http-zarr-16` | 614 to 752 | 575 to 656 | 241 to 449 |
| `dap-1` | 4,162 to 5,048 | 3,595 to 3,772 | 610 to 705 |
| `dap-16` | 1,253 to 1,392 | 1,230 to 1,391 | 252 to 333 |
| `dap-point` | 7.18 to 8.32 | 4.05 to 6.04 | 2.19 to 2.29 |
| `http-open-500` | 248 to 343 | 205 to 234 | 189 to 278 |
| `open-5`, cold | 45.9 | 43 | 106 |
| `open-500`, cold | 220 | 207 | 489 |
| `step-of-500`, cold | 333 | 251 | 11,270 |
| `open-tree-1000`, cold | 5,768 | 4,633 | 36,166 |
| `point`, cold | 22 | 22.2 | 22.4 |
| `map`, cold | 23.1 | 22.7 | 22.4 |
| `map-sweep`, cold | 1.1 | 1 | 5.11 |
| `series`, cold | 646 | 666 | 677 |
| `series-layout`, cold | 24.1 | 22 | 18.8 |
| `whole-variable`, cold | 648 | 669 | 676 |
| `observations-10000`, cold | 1,820 | 646 | 693 |
| `dask-mean`, cold | 2,238 | 1,519 | 1,468 |
| `dask-climatology`, cold | 5,503 | 4,205 | 3,773 |
| `loader`, cold | 2,878 to 3,602 | 1,681 to 2,105 | 1,957 to 1,969 |
| `loader-plain`, cold | 1,659 to 1,710 | 1,634 to 1,690 | 3,048 to 3,112 |
| `archive-first-map`, cold | 240 | 203 | 189 |
| `archive-series`, cold | 1,130 | 1,062 | 846 |
| `archive-mean`, cold | 1,109 | 1,034 | 931 |

## The third round: counting what etcd is asked

A barrier is a write to etcd's own log, so it costs nearly what a commit does. Times on a busy machine said little, and a profile showed only that etcd had the largest share. So we counted the transactions that etcd reports for each call.
The limit is one for a write, and two for an append, which must list its group.

| Call | Transactions before | After |
| --- | --- | --- |
| A write of one cell | 1.1 | 1.1 |
| An append of two variables after 400,000 steps | 3.1 | 2.0 |
| An append of 50 variables | 6.1 | 2.4 |

A group's append had just listed its arrays, but nothing held them open, so its commit asked a node about each again: 50 requests, which shared about four barriers. The transaction now holds them.
A commit also opened the labels that it writes one after another, with a barrier each, and now opens them together. That was not counted alone. Before it, a new dataset of five variables took 11 transactions, of which three are commits.

**The times show no clear gain.** These are medians in ms of three runs in turn with the commit before this work, on six cores with TLS and the nodes' directories in memory. The machine had five times as many runnable threads as cores,
and the later commit has other changes too. On a disk each barrier is a sync, so the gain should be larger there, but that was not timed.

| Call | Before | After |
| --- | --- | --- |
| A write of one cell | 3.2, 4.6, 3.2 | 3.7, 4.0, 6.0 |
| The long append | 15.4, 11.5, 14.5 | 11.3, 13.1, 13.3 |
| The append of 50 variables | 32.6, 33.8, 41.9 | 29.7, 30.9, 38.8 |
| A new dataset of five variables | 34, 46, 33 | 46, 32, 56 |

We guessed that the search for the greatest label was the long append's extra barrier. It takes none. We also guessed that etcd's threads waste time in waking each other, but `GOMAXPROCS` of 1 or 2 changed no time by more than the noise, in two runs each.

Not built: an append that goes by its own last listing. It would save the last barrier, but needs a condition that nothing in the group has changed.
And by reading, a named user pays a barrier more than the scorecard's credentials do, for each listing and each staged write, in `AccessControl::Guard`. A listing checks rights itself, and the notaries could vouch for a write.

## What is still behind

The target for a warm case is 1.5 times the best peer, plus two round trips and any barrier or commit that it needs. Those allowances were not measured in this run, so this lists all that take over 1.5 times as long.

| Case | Cause |
| --- | --- |
| `point`, `map` and their kin, `whole-variable` | The peer has the chunks unpacked in its own process. |
| `series`, `series-layout` | Both pass a barrier for the length. The nodes then unpack 256 cells for each one, and most of their time goes to work for each request and chunk. Fetching a layout while its cover is being asked for was rejected: the read would no longer prove that both came from one run of the cluster. |
| `observations-10000` | Each point is still a box of 200 bytes in the client, which it passes over several times. |
| `append`, `append-long`, `write-5`, `write-1GB`, `dask-rechunk`, `restore` | The peers keep one copy, and most do not sync it. An append also lists its group, and a long one asks for the greatest label. A new dataset takes five listings and three commits. |
| `open-5` | Most is decoding in xarray, and the rest a connection and a listing. |
| Serving | Chunks are sent uncompressed, by Python, after a barrier. Half of `dap-1` is the netCDF library's own decoding. |
| `up-write-read`, `archive-first-map`, `archive-series` | They start processes. |
| `backup`, `loader` | Not profiled in this round. The Python command imports NumPy before it runs the native one. |

From cold, the three reads of an archive, `series-layout` and `dask-climatology` are 7 to 26% behind the best peer. The last is flox's own work, which when warm had a million page faults with Upwell, Zarr and TensorStore alike.
