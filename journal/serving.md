# Serving other tools: the libraries, and clients that hide failures

## The libraries

`upwell serve` needs an HTTP server, Zarr's metadata and DAP2's encoding. It must also act with each caller's
token, read one request at one version, and choose every status itself.

| Option | Verdict |
| --- | --- |
| xpublish, with its Zarr and OPeNDAP plug-ins | Not built. It serves an xarray dataset, so values would be decoded and encoded again instead of taking the export's path, and the statuses below would be the plug-ins' to choose. |
| A DAP2 library, such as pydap | Not built. The encoding is a count and big-endian cells, one NumPy call. The work is in fitting types and in the clients' faults, which a library would leave to us. |
| aiohttp | Chosen. It has TLS, streaming with backpressure, and access to the socket, which a reset needs. Users of zarr-python over HTTP have it already. |
| zarr-python | It writes each array's metadata, from the settings that an export uses. |

No other HTTP server was timed. Chunks are sent without compression, which saves the server's cores but costs
bytes on a slow link. That was not measured.

## What makes GDAL fail

GDAL 3.12 was run against a mock server. It sends one plain GET for a chunk.

| Reply | GDAL |
| --- | --- |
| 410 or 500 | Fill |
| 200 to HEAD and an error to GET, which was the first guess | Fill, since it never sends HEAD |
| A closed connection | Fill |
| 200 with no body | Fill |
| 200 with a body shorter than the chunk | An error |

So a failed chunk is one byte with the status 200, and chunks of one byte are gzipped. Sending that only to
clients that call themselves GDAL would miss programs that rename it. Sending it to all would turn a clear
error in zarr-python into an obscure one. So it is the default, and the clients known to heed statuses are listed.

## What makes the netCDF library fail

The first design reset the connection when a long reply failed halfway. netCDF 4.10 logged an error and returned
cells anyway. It ignores a transfer's failure if the status was 200, and always ignores an orderly close. With the
status 203 and a reset, it fails.

Tests against it found three more silent faults. It cuts strings at 64 bytes unless `DODS.strlen` is a plain
attribute, it drops backslashes from strings, and it gives the attributes of `tas_global` to the dataset, so
that the variable loses its packing.

## A client that outlives its array

A client reads the attributes once. After a replace with another packing, it decoded new cells with the old scale.
Neither protocol lets a request say which attributes its client knows.

| Option | Verdict |
| --- | --- |
| A version in the chunk's key or the variable's name | Zarr fixes the keys, and netCDF's client shows the name to the user. |
| A redirect to a versioned address | Each request starts from the first address again. |
| A cookie | Exact for netCDF's client, which has a jar for each opening. fsspec shares one among datasets, and TensorStore has none. Chosen for that client. |
| **Serve packed numbers unpacked** | Chosen. It needs no state, so it holds over restarts and among servers. It costs two to four times the bytes for such arrays. |
| **Remember what each client was told** | Chosen too, for types, chunks, markers and units of time. The notes are in SQLite, so they outlast the server. A table in memory misled open clients after a restart. |
| **Spell the chunks' keys differently for each form of an array** | Chosen. Zarr 3 has four spellings and Zarr 2 has two, so an old and a new handle in one process differ. |
| Another compressor for each form | The server would not know, so the error would be the codec's, and GDAL takes any long body for cells. |

Two cases are left. pydap drops cookies and calls itself `python-requests`, so it cannot be told from a newer handle
in its process, or from a tool that has read no metadata. And a Zarr handle that stays open while the same token opens
more forms of the array than there are spellings gets the newest one's cells.

## Speed

At first every request looked up its array with a barrier. On a busy machine that took 4 ms, against 0.04 ms
for the read. Remembering the array would have served a renamed one's cells. A node's lease covers every
acknowledged edit, so `f801cde` listed under the lease, and small steps were 2 to 3 times as fast. The independent check
showed that this is wrong: a client can see a step before its append is acknowledged, and a lagging node then padded the
chunk with fill. A rename had the same gap. Every request pays its barrier again.

Reading 64 steps of eight 32 KB chunks fell from 577–648 ms to 262–301 ms in TensorStore, and from 652–736 ms
to 227–291 ms in netCDF4. Spreading a client's connections over the workers gained nothing clear (234–270 ms, but
slower for the whole array), and was left out. Of about 1 ms for a small request, 0.2 ms finds and reads the
chunk. The rest is HTTP in Python and the passage between threads.
