# Bit rounding

A centre that compared sizes found that Zarr, keeping 12 bits, stored NEMO's and OSTIA's sea temperatures in 1/4.9
and 1/10 of their size. Upwell needed 1/2.3 and 1/2.4, and refused the encoding. The aim was to come within a tenth of
Zarr, with the same values in every language and tier.

## Where to round

The client rounds each piece in `client/write/packer.cpp`, just after it has copied the cells into a message. Every
language and every kind of write passes there, and the nodes never see other values. Rounding takes 0.1 ms for a MiB.
Rounding on the nodes would have covered clients of 0.3.0 too, but pieces arrive compressed, and both members would
have to unpack them. Such a client therefore writes unrounded cells, which are only larger and more exact.

## Which rounding

netCDF and numcodecs differ in two ways. numcodecs sends a tie to the even neighbour, and netCDF away from zero. And
numcodecs rounds the fill value: 1e20 becomes 9.9997e19, so land turns into data. Upwell follows netCDF, whose name
the encoding has, and `tests/python/arrays/test_rounding.py` compares random bits with that library. As there, the largest
floats round to infinity. Upwell departs from it only where it would change what is missing: it also spares
`missing_value`, and leaves a value such as -999.01 alone if it would round to a marker.

The first version took the markers from the handle's cached attributes. A test then set `missing_value` after
creating the array, as Fortran programs do, and its markers were rounded. So a write to a rounded array now asks for the
array's attributes first. On a heavily loaded machine, a write of 4 kB took 7.6 to 11.6 ms in place of 5.1 to 7.0.
Other arrays do not pay that.

## Size

Rounding alone missed the aim. These are raw size over stored size, with 12 bits, NaN for land and Blosc's blocks of
256 KiB:

| Before zstd | Blosc's level | NEMO | OSTIA |
| --- | --- | --- | --- |
| Byte shuffle, not rounded | 1 | 2.35 | 2.39 |
| Byte shuffle | 1 | 4.38 | 7.17 |
| Bit shuffle | 1 | 4.36 | 7.30 |
| Byte shuffle | 5 | 4.71 | 8.35 |
| Byte shuffle | 9 | 5.06 | 8.91 |
| Differences, bit shuffle | 1 | 4.84 | 9.24 |
| **Differences, byte shuffle** | 1 | **5.37** | **9.96** |
| The same, with the dropped bits rotated away | 1 | 5.22 | 9.85 |
| The same, with differences between rows too | 1 | 5.71 | 10.23 |

Bit shuffle was the first guess, and gained nothing. Differences between neighbours beat the slowest level. They are
written in base -2, because the usual zigzag would put the sign among the zeros that rounding left. Differences between
rows gain 3 to 6% more, but a block would have to know its shape.

A cluster with default chunks stores the fields in 1/5.37 and 1/9.97, and in 1/4.95 and 1/9.38 with 1e20 for land.
Differences are not always better: with 7 bits, where most neighbours are equal, OSTIA takes 1/36 in place of 1/39.

| OSTIA, GB/s of one core, best of 40 | Encode | Decode |
| --- | --- | --- |
| Not rounded | 0.34 | 1.56 to 1.60 |
| Rounded | 0.44 to 0.45 | 1.29 to 1.32 |
| Rounded, with differences | 0.50 | 1.31 to 1.33 |

Arrays that are not rounded keep their codec. They are within a tenth of zstd's highest level, at 2.35 against 2.55
and 2.39 against 2.50. Differences would give 2.59 and 2.60, but nodes of 0.3.0 could not read such blocks during an
upgrade. A rounded array exists only once all nodes are newer. `keep_bits=23` gets that gain for float32 and loses
nothing.
