# Noticing that an attached file has changed

## The problem

0.2.0 pinned a Zarr array by the moment of attaching, and a netCDF file by its size and both of its times. Scripts
showed fill or other cells after a restore and `--refresh`, an unsorted S3 listing, a multipart upload, a cached miss
on NFS, a server's slow clock and a writer with `mmap`. Yet `chmod`, a hard link, `tar` and xarray's own append each
gave `DataLoss`.

No rule on times alone can mend both halves. A `chmod` and a rewrite that restores the modification time look the same.

## The choice

Every file has a stamp of its size and modification time, or its ETag. Where a checksum of the cells is known, that
decides instead.

The checksum is of decoded cells, not of bytes. So one rule covers a copy that lost its times, an object that was
encrypted again, a shard or last chunk that an append wrote again, and a netCDF file whose header was edited.

| Option | Verdict |
| --- | --- |
| List in the background, or at first touch | A chunk that is deleted first would be fill for good, unless the old pin stayed to cover the gap. That would be two mechanisms. |
| List while attaching | Chosen. Attaching now takes time in proportion to the files. |
| Copy the last chunks, which an append rewrites | As many reads as a checksum, and they would count as writes. |
| Checksum everything while attaching | It reads the whole archive, and recalls it from tape. Only small arrays get that. |
| Store the checksums of first reads in the archive | It needs an index of its own, with compaction. Not built: nodes keep them in memory. |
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

## What remains

- A large file that gets other cells under its old size and time passes, unless the node that serves it has read it
  before.
- If the last chunks of an array hold over 16 GiB, or over 1 GiB in a store that has rested for five weeks, an
  append to the store makes them unreadable.
- Following a store while its writer is between resizing it and writing the cells takes those cells for fill. They
  give an error once they appear, unless they were copied to complete a chunk.
- Keeping what 0.2.0 attached readable keeps its rule on folders, and needs a way to replace a manifest.
