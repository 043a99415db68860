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

A client reads the dates and attributes once. After a replace, it put the new cells under the old dates. Neither protocol lets a
request say which dataset its client knows.

0.3.0 guessed, in three ways: a cookie for netCDF's client, notes in SQLite of what each token had been told, and another
spelling of the chunks' keys for each form of an array. Five scripts beat them. xarray opens a closed dataset again to load it,
and so does each dask worker, with a new jar of cookies. A second opening by the same token made the notes vouch for the first.
The spellings ran out. The notes also kept a WAL in the home directory, which SQLite does not support on NFS.

A hidden reopening is byte for byte a new client's request. So whatever a new client can read at an address, an old one can too,
and only the address can tell them apart.

| Option | Verdict |
| --- | --- |
| A version in the chunk's key or the variable's name | Zarr fixes the keys, and netCDF's client shows the name to the user. |
| A redirect to a versioned address | Each request starts from the first address again. |
| Only versioned addresses | It would break every program, though most names are never used twice. |
| Serve the new dates at the old address, and refuse only the variables | A second opening would succeed. But a client that reads cells first and dates later would have old cells under new dates. |
| The server binds each address to what it first showed, in files | Not built. It is wrong after a restart in a fresh container, and behind a load balancer. |
| The group's id in the address | It does not say whether a plain address has had an earlier holder, and misses a replaced variable or a restart. |
| **The log notes the version at which each name last lost its meaning** | Chosen. A listing carries the newest such version among its arrays, and an address holds while that is not above its own. A plain address has version zero. |

The price is that a name which was used twice needs its `/at/VERSION` address, even if nobody read its first holder, and that a
rolling window's address changes as it moves. `/current` gives either.

The log's table has hashes of names. Forgetting old ones would be wrong for a script that deletes many arrays and then makes them
again. So past 65,536 names, further ones share as many places, which can only refuse too much.

The log sees no cells, so a client that writes over a coordinate compares the labels, and says if they differ. The first design had
the log take any plain write to a withdrawn label for a change, which ended the address at each restart of a model that does not append.
A client of 0.3.0 says nothing.

A 2-D latitude is a label only because another array names it, so its writer cannot tell from the array itself. Having the log end
the address at every write to one would refuse a fresh dataset whose grid came in tiles. Listing the group for every write would
double a small write's round trips. So a connection lists a group once, at its first write that may replace cells, and again after its
own edits of such names. It misses an array that another client makes a label later, and of a collective write only rank 0 looks.

Nor does the log know of names that were freed before the cluster reached level 4, or in another cluster behind the same server.
The independent check showed what that costs during an upgrade: after a rename, 259 of 260 reads of an old address gave the new array.
So the server now refuses to answer below level 4.

## Speed

At first every request looked up its array with a barrier. On a busy machine that took 4 ms, against 0.04 ms
for the read. Remembering the array would have served a renamed one's cells. A node's lease covers every
acknowledged edit, so `f801cde` listed under the lease, and small steps were 2 to 3 times as fast. The independent check
showed that this is wrong: a client can see a step before its append is acknowledged, and a lagging node then padded the
chunk with fill. A rename had the same gap. Every request pays its barrier again, but [mostly only one](interfaces.md).

Reading 64 steps of eight 32 KB chunks fell from 577–648 ms to 262–301 ms in TensorStore, and from 652–736 ms
to 227–291 ms in netCDF4. Spreading a client's connections over the workers gained nothing clear (234–270 ms, but
slower for the whole array), and was left out. Of about 1 ms for a small request, 0.2 ms finds and reads the
chunk. The rest is HTTP in Python and the passage between threads.
