# Two faults of served reads that remain

A model drew both from 0.3.0's manual (`admitted/zarr_read_is_torn`, and row 12 of its list). Each has a test that is expected to fail, in
`tests/python/test_open_clients.py`: `test_one_zarr_read_of_several_chunks_is_one_version` and `test_gdal_fails_once_it_reaches_no_server`.

## A read of several chunks through `/zarr` may see part of a write

Take a client that fetches chunk 0, then a write to both chunks that is acknowledged, and then a fetch of chunk 1. If
those are two reads, the second must have the new cells. If they are one read, it must have the old ones. The server gets
the same bytes either way, so no answer is right for both. A fix must make the client's requests differ.

Each design was built as a mock server whose version rises with every request. zarr-python 3.1.6 and TensorStore each read 12 of 16
chunks, 20 times. Both gave the same counts, except where the table says otherwise.

| Design | Torn | Stale |
| --- | --- | --- |
| The newest chunk, as now | 20 | 0 |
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

So it could mend only small arrays that do not grow, in one version of Zarr. A snapshot's address gives one version for all, and so does one request to `/dap`.

## GDAL shows fill when it reaches no server

No code of Upwell's runs then, so only what GDAL was told beforehand can make it fail. Its Zarr driver takes a chunk that it cannot open for an
absent one. GDAL 3.12.3 read a mock server that sent the first of three chunks. The mock then closed each connection, refused it, or answered 502
as a proxy would. All three had the same outcome.

| What the server had declared | GDAL |
| --- | --- |
| Zarr version 2 or 3, as now | Fill, and exit status 0 |
| No fill value | Zeros |
| A compressor | Fill, since it decodes nothing |
| A checksum, or shards | It cannot open the array even while the server runs |
| A Kerchunk file that lists every chunk, at an address that ends in `.json` | **An error** |
| That file at the array's own address | It does not find the array |
| Kerchunk's `record_size` in `.zmetadata` | It looks for Parquet files instead of chunks, and this build has no driver for those |

So no reply mends the address that GDAL's users have. A Kerchunk address would be a new feature beside it, with an entry for every chunk,
and the old address would still show fill unless it refused GDAL altogether.
