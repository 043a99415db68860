# Serving the public

## The problem

`upwell serve` needed a token for everything, sent no CORS headers, and forbade caching. So a centre's web map could not use it.

## xpublish, or our own

xpublish 0.5.2 with xpublish-edr 0.11.1 and xpublish-tiles 0.4.3 was tried once, on a busy machine, with a dataset in memory whose longitudes run from 0 to 360.

| What was tried | Outcome |
| --- | --- |
| Installing | 51 more packages, with numba and a second web framework. The environment took 1.2 GB, and the process 10 s to start. |
| `POINT(-10 20)` | The series at longitude 0, with the status 200. The right cell is at 350. |
| Coordinates named `lat` and `lon`, with no attributes | 500 |
| `datetime=` on dates with no `axis` attribute | 404 |
| A tile, with and without CF attributes | 500. The cause was not traced. |

The wrong series decided it. Upwell's own code takes the same paths and parameters for those two queries, and leaves the search for cells to SciPy and the colours to Matplotlib. It has none
of EDR's other queries.

## Where the public is confined

A check of the address alone is not enough, since OPeNDAP borrows coordinates from the groups above, and a group's metadata lists its hidden children. So the public's session refuses or filters every listing.

## Caching

It seemed that a chunk could be cached for long, because an address never gives two values of one cell. But a chunk at the end of an array is padded with fill, and an append changes its bytes under the same address.
A cache would then give fill for real steps. So only a snapshot's replies may be kept without asking. For the same reason the `ETag` is a digest of the bytes, which saves the transfer but not the read.

Chunks are compressed by HTTP and not by a codec of Zarr's, so one address has the same metadata with and without a token, and a browser needs no decoder.
