# An address that stays

## The problem

After one assimilation, `/dap/analysis` answers 410 for good, and no netCDF tool can ask `/current`. [The journal of serving](serving.md) shows why: a
client's hidden reopening is byte for byte a new client's request, so only the address told them apart. `/latest` must give each opening the newest
version, and still give nobody two. So the client has to carry the version somewhere other than the address.

## Options

| Option | Verdict |
| --- | --- |
| A cookie, for OPeNDAP | Chosen. The netCDF library has one jar for each opening. |
| A snapshot for each opening, named in that cookie | Only for views, which need one anyway. A long read would outlast an assimilation. But each `ncdump -h` would cost two commits and hold room for an hour, and the opening would die with its server. Not built for plain datasets. |
| A cookie, for Zarr | Not built. fsspec shares one session among all openings, so a second would move the first. aiohttp also drops cookies from numeric hosts. |
| For Zarr, promise only what a plain store does | The design's suggestion. It mixes versions silently. |
| The number of `crc32c` codecs as the version | Too few spellings, as with the chunks' keys in 0.3.0. |
| **A checksum whose seed is the version** | Chosen. `jenkins_lookup3` takes a seed, which lies in the array's metadata. That is pickled with the array, so dask's workers keep it too. The server remembers nothing. |

The price is that only clients with numcodecs read `/latest/zarr`, that zarr-python warns of a codec outside version 3's specification, and that a
change shows as "Bad Bob Jenkin's lookup3 checksum". Other clients fail at the opening, and have `/current`.

A chunk's request does not say which group was opened, so the seed is each array's own. The metadata of a group therefore lists each array once more.
An array that has not changed stays readable, with the same cells in both versions.

The first design let the `.das` and the second `.dds` of netCDF's opening each take the newest version. A replacement between them would have put new
cells under old units. Holding them to the first `.dds` would fail an opening at every write. So they are held to its meaning only. The library ignores a
failed `.das`, so that refusal leaves a cookie which fails the `.dds` too.

Snapshots of different servers have different versions, so a view's seed cannot be its snapshot's. It is a hash of what a view is made of. Each
published step then ends the Zarr openings of a view, as it must: the step changes which cycle supplies a time.

## A first step amid an opening

A tester, which was a model, polled for new cycles with R, and twice in 148 reads got zeros with no error. The netCDF library asks for the `.dds` twice as it opens. If a dimension is empty only the first time, R and
`ncdump` read every cell as 0. The second request is now refused, at plain addresses too. To answer it with the old lengths would have left a program with a lasting jar of cookies at no steps for ever.

## What is left

xarray opens an OPeNDAP address again without saying so: after `close()`, past 128 open files, and in each of dask's worker processes. That opening has
a new jar, and sends just what a new reader sends. The new reader must get the newest version, so the old one gets it too. Nothing else that xarray keeps
reaches the server: the name of a variable does, but users see it. This is a known issue, with a test that is expected to fail.

A Zarr client of version 2 that reads no consolidated metadata asks for `.zarray` and `.zattrs` at once. Only the first has the seed, so a change of
units in the instant between them is not noticed.

R's ncdf4 uses the same library as `ncdump` and CDO, which the tests run.

## What a tester found

A model that had written none of it made 400 openings amid 40 kinds of change, and none mixed two versions. But three ways gave an old view. The public shared
`/current`'s snapshot for a minute. A jar that outlived its opening looked like the middle of one. And the hash left out the shape of a published array.
