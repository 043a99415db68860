# Values through xarray: one encoder, and what counts as missing

Ordinary use of 0.1.0 gave wrong values without an error: a mean of 7.5e19, dates of 1970 in a frame, an
appended zero that came back as NaN. Small scripts showed each. The causes were few.

## One encoder

0.1.0 encoded new datasets and updates by separate code, and checked the result only where the type
changed. Now `coding.encode` serves both, in memory and inside dask's blocks. It sets missing cells
aside, lets xarray pack or count the rest, lets xarray decode that again, and compares. A new dataset
differs only in that its type and attributes are chosen first.

## What counts as missing

Masking every fill other than zero would be wrong for imports, because xarray reads a Zarr 3 fill as
data. Writing `_FillValue` when an array is created would miss C, Fortran and all that 0.1.0 stored. So the
attribute is derived on reading, and only for arrays that a program created. The price is that
such an integer array opens as floats, as any masked integers do in xarray.

xarray decodes a missing date of cftime's as the reference date, or fails to open. The backend therefore
hands it only the cells that hold dates. That also let it skip dropped steps when it looks at the
first and last date. A first try let dropped cells read as fill only while the dataset was being opened. It
failed, because xarray looks at the first of any Python objects again whenever it chunks them.

## Room for later steps

A stored type cannot change, so an append can only fit or be refused. The alternative was to rewrite a
too narrow array in the append's commit. It was not built: the array would get a new identity, which ends
open handles and loses concurrent writes to it. Room is left at the start instead. What remains refused
is a label past the width, or a time finer than the stored units, such as half a second after whole ones.

## A dataset that replaces itself

With `mode="w", compute=False`, a frame must appear at once, yet its dask arrays may read the cells that
it replaces. Always waiting would break frames, and refusing would break re-runs. So the graph is searched for a
handle or URL of the target, and only then does the swap wait for the computation. A task that
puts the URL together as it runs is not seen.

## Fortran

gfortran 12 passes a name from `associate` to a `contiguous` argument of assumed rank without packing it.
The module now packs for itself, by `select rank`. The test of all argument forms then found that an empty
section such as `(2:0)` arrives with an extent of -1. gfortran 12 does not compile a whole assumed-size array
or `z%im` as the argument, with 0.1.0's module or this one; a section or a pointer works.

## xarray's own backend tests

The classes `CFEncodedBase` (in memory and on dask), `ZarrBase` and `TestZarrRegionAuto` of xarray 2026.9 were pointed
at a cluster. 254 pass and 83 fail. One more failed for a wrong value, which is mended: objects that were all NaN
came back as empty text. A wrong `append_dim` now gets an error that says so, and `shards` is accepted in an encoding.

| Failures | Why |
| --- | --- |
| 26 | Both refuse the call, but with other words or another type of error. |
| 21 | Upwell chooses its own chunks, text widths and units of time, and takes or reports no Zarr codec or `fill_value`. |
| 20 | They open the store with zarr-python, or use an option that only Zarr or netCDF has. |
| 11 | They expect a warning that Upwell has no cause to give, or the reverse. |
| 3 | Upwell allows more: a region may cut a chunk, a later append may repeat `encoding`, and `mode="a"` updates a variable's attributes. |
| 2 | Upwell refuses more: `append_dim` with `region`, and an append that would overwrite a coordinate. |

A marker of bytes for text, as in `{"dtype": "S1", "_FillValue": b"X"}`, was accepted for a moment. The marker then
read back as the text "X", so it is refused again, as xarray does.
