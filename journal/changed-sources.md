# Noticing that an attached file has changed

## The problem

0.2.0 pinned a Zarr array by the moment of attaching, and a netCDF file by its size and both of its times. Scripts
showed fill or other cells after a restore and `--refresh`, an unsorted S3 listing, a multipart upload, a cached miss
on NFS, a server's slow clock and a writer with `mmap`. Yet `chmod`, a hard link, `tar` and xarray's own append each
gave `DataLoss`.

No rule on times alone can mend both halves. A `chmod` and a rewrite that restores the modification time look the same.

## The choice

Every file has a stamp of its size and [times](#the-change-time-came-back), or its ETag. Where a checksum of the cells is known, that
decides instead.

The checksum is of decoded cells, not of bytes. So one rule covers a copy that lost its times, an object that was
encrypted again, a shard or last chunk that an append wrote again, and a netCDF file whose header was edited.

| Option | Verdict |
| --- | --- |
| List in the background, or at first touch | A chunk that is deleted first would be fill for good, unless the old pin stayed to cover the gap. That would be two mechanisms. |
| List while attaching | Chosen. Attaching now takes time in proportion to the files. |
| Copy the last chunks, which an append rewrites | As many reads as a checksum, and they would count as writes. |
| Checksum everything while attaching | It reads the whole archive, and recalls it from tape. Only small arrays get that. |
| Store the checksums of first reads in the archive | It needs an index of its own, with compaction. Not built at first: nodes kept them in memory. |
| Scan the index for writes, before `--replace` | It would miss attributes and retention, and race with writers. The log's watches cost nothing and are atomic. |

A listed part still carries a time and the runs of its keys, so a node of 0.2.0 reads it during an upgrade.

## What it costs

Medians of three alternating runs of `analysis.attached_stores` on a quiet machine, in seconds. The files were minutes
old, so each was opened to write out its dirty pages. Starting Python takes about 0.5 s of each.

| Store | Attach, 0.2.0 | Attach, now | Cold read, 0.2.0 | Cold read, now |
| --- | --- | --- | --- | --- |
| 24 chunks, directory | 0.56 | 0.73 | 0.007 | 0.007 |
| 50 arrays of 12 MiB, directory | 0.75 | 1.03 | 0.020 | 0.018 |
| 256 chunks of 2 MiB, directory | 0.51 | 0.66 | 0.196 | 0.206 |
| 100,000 chunks, directory | 0.54 | 1.42 | 0.329 | 0.368 |
| 24 chunks, S3 | 0.60 | 0.59 | 0.011 | 0.012 |
| 50 arrays of 12 MiB, S3 | 0.90 | 1.19 | 0.026 | 0.024 |
| 256 chunks of 2 MiB, S3 | 0.54 | 0.61 | 0.247 | 0.250 |
| 100,000 chunks, S3 | 1.09 | 1.19 | 0.640 | 0.632 |

The 100,000 files took 4.3 s while they were still dirty. 3,000 fresh netCDF files took 2.8 s against 2.2, and a
profile puts most of that in looking at each file twice, with an `fdatasync` each time.

## Wrong guesses

- The first listing passed over an entry that could not be found, as if it had just been deleted. That is exactly how
  a cached miss looks. It now lists the folder again until the two agree.
- A checksum from a first read caught nothing at first. The owner refused, and the client then asked the other member,
  which had never read the chunk. That refusal is now final.
- With checksums, the simulator's small files would no longer depend on their stamps. Most of them now cannot be read
  while they are attached, as on tape, so that both checks are tested.
- The client's test for having a netCDF file at hand never matched, so 0.2.0 scanned every file through the nodes.

## The change time came back

Leaving the change time out of the stamp was a step back from 0.2.0: a large file that was rewritten under its old size
and time gave other cells in silence. Only a checksum from before the change can tell that from a `chmod`.

| Option | Verdict |
| --- | --- |
| Accept a new change time if the mode, owner or count of links explains it | A guess. A `chmod` would hide any later rewrite. |
| Checksum everything while attaching | A petabyte would take days to attach. It is done for up to 4 GiB and 5 s. |
| Put later checksums in the manifest | Each step of progress would write the whole manifest again, and race with appends. |
| **An object for each 1,024 chunks, which is read only when a stamp differs** | Chosen. It needs no record in the log, and reads of untouched files cost no more. |

The nodes fill those objects at the scrub's rate, and `--refresh` at full speed. Until then a touched file is refused,
and `--trust-times` is the way on. Files with no blocks on disk are passed over, since they are on tape.

In three alternating runs of `analysis.attached_stores` on a quiet machine, attaching 500 MiB in 256 chunks took 0.77 s
instead of 0.63 s. The other stores, and all cold reads, differed by less than their runs did, except that the smallest read
took 11 ms instead of 7. The nodes now also read each large source in a directory once.

The first version noted the checksums of a part that was not committed yet among a node's first reads. A refresh of what
0.2.0 had attached then vouched for itself. The test of 0.2.0's stored cluster caught it.

## Following a store in the middle of an append

xarray lengthens every array and consolidates the metadata before dask writes any cell, so no file says that an append
has ended.

| Evidence that a step is whole | Verdict |
| --- | --- |
| The store has been quiet for a while | It passes a writer that is queued or has crashed. |
| Its chunk is newer than the metadata | 0.3.0 took this. A writer that fills a chunk step by step had its later steps published as NaN. |
| It is missing only where earlier steps were | 0.3.0 took this too. Sea ice that reaches a new tile, which is written last, was published as NaN. The same holds for one cell. |
| A later step has begun | dask writes steps in any order. |
| **Every cell holds a value** | Chosen. A cell that is not fill has been written. Markers and NaN count as fill, since a template may be written whole first. |
| **The user says so** | Chosen for all else, and so for any field with land. That is narrower than 0.3.0, which guessed. |

The command decodes the same chunks as before. It cannot tell a value that will be revised from a final one, and then the next
run refuses the store.

## A store that was rebuilt

0.3.0 compared only the times, so a store that was written anew with revised cells was followed, and the nodes' caches joined old
steps to new ones. Now the nodes look at each old file of the store, after listing the new ones, and read those whose stamps differ.

- `--refresh` would have done, but it reads every cell, each day.
- A store that gains a step at a time writes each of its chunks again, so all their stamps differ. A last chunk that has not
  changed since the newest listing was compared then, and is passed over. Otherwise each run would read the whole series.
- The steps that complete a chunk are copied, and so are scalars and text. The command compares the labels, and the last
  chunk's steps if nobody has written to the dataset. A revision of only some older copied steps is not noticed. The dataset then
  keeps the cells that it took.

## What remains

- A large source that is touched before its checksums are taken needs a user's word. At the default rate a node takes
  those of 170 GiB a day.
- An append that rewrites over 16 GiB of last chunks, minutes after attaching, makes them unreadable.
- A first attach refuses only a store whose last step lacks a chunk that its first has. It misses an append that has already
  written its last chunks, or that fills a chunk which exists. Asking that every cell hold a value would read the whole store, and
  refuse every field with land.
- `restore` of one array brings back only the checksums from attaching. The nodes take the others again.
- Keeping what 0.2.0 attached readable keeps its rule on folders, and needs a way to replace a manifest.
