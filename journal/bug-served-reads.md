# Two faults of served reads that have no fix

A model drew both from 0.3.0's manual (`admitted/zarr_read_is_torn`, and row 12 of its list). Both remain.

## A read of several chunks through `/zarr` may see part of a write

Take a client that fetches chunk 0, then a write to both chunks that is acknowledged, and then a fetch of chunk 1. If
those are two reads, the second must have the new cells. If they are one read, it must have the old ones. The server gets
the same bytes either way, so no answer is right for both.

| Option | Verdict |
| --- | --- |
| Pin a client to the version at which it opened the store | Torn reads become stale ones. The chunk's request does not name the opening either: Zarr fixes the keys, and aiohttp keeps no cookies for a numeric host. |
| Refuse a chunk that was written since the client's last request | It needs the same identity, and a live array could then never be read twice. |
| Show the array as one chunk, or one shard | A chunk would be the whole array, and a shard is read by many requests again. |

These were reasoned through and not built. A snapshot's address gives one version.
`test_one_zarr_read_of_several_chunks_is_one_version` in `tests/python/test_open_clients.py` is expected to fail.

## GDAL shows fill when it reaches no server

No code of Upwell's runs in that case, so only GDAL could fail. The same holds behind a proxy that answers in the
server's place. Nothing was run for this, and there is no test.
