# Appends ignored an encoding, and gave a rounded field a time axis

**Found** in 0.4.0 by a tester, which was a model.

**How it showed.** An append that asked for 20 bits was rounded to the stored 6 without a word. And a file with the very
depths that had been stored with rounding gave them a time axis, or was refused if they were a coordinate.

**Cause.** Only a first append used `encoding`, and later ones checked its spelling. An append of files compared the file's
exact values with the rounded ones.

**Fix.** An append compares each key of `encoding` with the stored array by its meaning, and refuses what differs. xarray's
`to_zarr` refuses any encoding there, but a loop that passes the same one to every append must keep working.

A file's variable without time now agrees if writing it would give the stored cells. That holds for arrays with `keep_bits`, arrays made
by hand, and those that `to_upwell` packed or narrowed, which it notes. It does not hold for imported arrays, since an
append promises the values of a joint import. An array that 0.4.0 packed has no note, so in 0.5.0 it still gained the axis. Since then a packed
array counts as rounded unless it is noted as imported. An import from Zarr by 0.5.0 or earlier has no such note either, so it keeps its field if the file's differs by less than its packing shows.

**Tests.** `tests/python/datasets/test_asked_encoding.py` and `test_a_file_with_the_field_that_was_rounded_leaves_it_alone`.
