# Served reads tore, and GDAL showed fill

A model drew both from 0.3.0's manual (`admitted/zarr_read_is_torn`, and row 12 of its list). They stayed open in 0.4.0, because we
looked only for a fix that kept every address answering.

## A read of several chunks through `/zarr` saw part of a write

Take a client that fetches chunk 0, then a write to both chunks that is acknowledged, and then a fetch of chunk 1. If
those are two reads, the second must have the new cells. If they are one read, it must have the old ones. The server gets
the same bytes either way, so no cells are right for both. We concluded that the client's requests must differ. That was wrong: a refusal is right for both.

Each design was built as a mock server whose version rises with every request. zarr-python 3.1.6 and TensorStore each read 12 of 16
chunks, 20 times. Both gave the same counts, except where the table says otherwise.

| Design | Torn | Stale |
| --- | --- | --- |
| The newest chunk, as in 0.4.0 | 20 | 0 |
| A cookie from the opening names the version, at `127.0.0.1` | 20, since neither sends it back | 0 |
| The same at `localhost` | 0 in zarr-python, 20 in TensorStore | 20 in zarr-python |
| Each connection keeps its first version | 20 | 19 |
| The array is one shard, and the offsets in its index carry the version | 0 | 0 |

The last design works, although an earlier guess had ruled it out. Both clients fetch the index for each read, and then ask for the ranges that
it names. It was not put into the server, for these reasons:

- Zarr version 2 has no shards, so the argument above still holds there. GDAL 3.12 refuses them ("Unsupported codec").
- Every read fetches 16 bytes for each chunk of the whole array. With a million chunks, a read of 48 bytes took 16 MB. An array of 48 TB in chunks
  of 2 MiB would take 370 MB for each read, and dask makes one for each block. Several shards would tear again.
- A shard's shape is fixed when a client opens it, and a request for the whole shard does not name it. After an append, an open client
  would find other chunks under its numbers. That is worse than the bug, and the only guard is to end the address whenever the array outgrows its shard.
- Each read would need a snapshot, and nothing says when the read has ended.

So it could mend only small arrays that do not grow, in one version of Zarr.

### The fix: an address ends

An address now gives each cell one value for good. OPeNDAP has the same rule, since a tool's read is many requests there too. The hard
part is the plain address, which names no version. A first write must not end it, or no dataset would have one. But a client that
got fill before that write and cells after it has a torn read too. These options were weighed. The fifth was built first, and the third replaced it.

| Option | Verdict |
| --- | --- |
| Only addresses with a version | Every program would break, though most cells are written once. |
| Any overwrite ends the address, and unwritten cells are fill | It tears at a first write. |
| **The server tells the log which steps it gives out, and a write to one ends the address** | Chosen. It was first rejected, since readers write to the log, and one reader can end the address for others. |
| Compare each chunk's own version with the address | The plain address has none, and an append to a chunk of several steps would end it. |
| The log counts cells, an address gives only complete steps, and a write to one ends it | Built and removed. |

**Why counting failed.** We guessed that data at rest has each cell written once. A model that tested it as a user found plain uses that got 410 for good: a
grid mapping that nobody writes, the earlier steps of a late variable, and ranks that each write the same time. Tiles of land and a correction made before any read
are of the same kind. No rule on writes alone can mend these. An array with a tile that is never written looks just like one whose last tile is late, and only a read
tells whether the late tile would tear anything. Counting also cost every array: each part of a write copied the array's marks three times.

**What is built.** Before the server gives out steps that the log does not list as served, it commits `edit::NoteServed`. A later change to one of them raises the array's
`changed_at`, which the server checks after each read, and empties the list, so the next address lasts until somebody has read through it. A client of an ended address notes nothing.
The server refuses a version that is still to come, which no write could pass. `/published` has a list of its own, so a reader of unpublished steps does not end it. A write
after a withdrawal counts from that withdrawal, so an address taken after a restart outlasts the steps that follow.

Noting only what is read would let a client get one variable from before an overwrite and another from after it, since a chunk's request does not say which group was opened. So an opening
notes the written steps of all its variables, and a commit that ends one array's address ends that of every array that it overwrites. From then on, any overwrite of another variable
of the group ends the addresses from before too. One gap is left: if variables of two different groups have steps that were unwritten or unpublished at the opening, and separate commits
then write them, a client may get the first from before and the second from after. That breaks none of the README's promises: each commit is seen whole, and the two do not overlap.

At first that held only for steps that were still listed as served. A client that read `a` at a step which a restart then withdrew could get `b` from the commit that wrote
both again, since that ended only `a`'s address. A model found this as a tester. Both cases now end the other arrays' addresses in the same way.

**Cost.** The log sees no cells, so rewriting equal values ends an address. An append from C or Fortran therefore does not write a time again that was stored ahead. A part of a write costs two lookups,
and a record copies an array's marks once if it changes them. The first opening or read of new steps waits for one commit for each 100 arrays. None of this was timed.

**Tests.** `tests/python/serving/test_served_versions.py` has random writes, appends and restarts, and reads every address that it has ever been given.
Older tests that read cells which were served and then overwritten now ask `/current` first. The readers of the fault campaigns keep an address until it is refused, which
is an error unless it has moved on, and the checker compares all that each address gave.

### A recovery forgot what was served

The notes are records of the log, so `recover` lost those after its point, even if the cluster was closed and no write was lost. A later write to such a step
then ended no address. The same went for lost writes, for names that were first used after the point, and for snapshots' names.

| Option | Verdict |
| --- | --- |
| A note waits until a recovery point has it | Reads would wait for the archive, and a backup would still lack the note. |
| A recovery takes every step for served | It misses cells that were served and then lost, and arrays that were created after the point. |
| The same, but only from the point of a closed cluster | The cluster may have been reopened since, and a backup or a copy of the archive cannot tell. |
| A recovery raises every array's `changed_at` to the first version of its era | Two restores of one backup share their era and their versions. |
| **An address names the cluster's life** | Chosen. A listing carries the number that the recovery drew, and an address without that number is refused. It adds nothing to the log. |

The price is that a recovered cluster has no plain addresses, which includes each Slurm job after an archive's first. The refusal names the address to use.
`test_no_address_outlasts_a_restore_though_the_versions_recur` restores one backup twice under a running server.

## GDAL showed fill when it reaches no server

No code of Upwell's runs then, so only what GDAL was told beforehand can make it fail. Its Zarr driver takes a chunk that it cannot open for an
absent one. GDAL 3.12.3 read a mock server that sent the first of three chunks. The mock then closed each connection, refused it, or answered 502
as a proxy would. All three had the same outcome.

| What the server had declared | GDAL |
| --- | --- |
| Zarr version 2 or 3 | Fill, and exit status 0 |
| No fill value | Zeros |
| A compressor | Fill, since it decodes nothing |
| A checksum, or shards | It cannot open the array even while the server runs |
| A Kerchunk file that lists every chunk, at an address that ends in `.json` | **An error** |
| That file at the array's own address | It does not find the array |
| Kerchunk's `record_size` in `.zmetadata` | It looks for Parquet files instead of chunks, and this build has no driver for those |

So no reply mends a Zarr address, and GDAL now has a Kerchunk file at `/gdal/NAME.json`. It has an entry for every chunk, so it is limited to
a million. Its references are relative, and name no host. `/zarr` still answers GDAL, so that its users' scripts keep working, but the manual
no longer gives it.

**Test.** `test_gdal_fails_once_it_reaches_no_server` cuts the server off at each request of a read in turn.

## zarr 3.5 could not open a served dataset

It asks for ranges of uncompressed chunks, and the server sent whole ones (`served_zarr_ignores_ranges`). Ranges are now served. The one byte
that stands for a failure would be a valid answer to a range of one byte, so a failed request for a range has its real status.
