# Attaching is an import that stops short of the cells

## The problem

An attached dataset must have exactly the values, attributes, fills and times of an imported one. Import has
many rules for a series whose files disagree, and each was learned from a real file. A second set of rules would
drift from the first.

## The choice

`attach` runs import's own scan and join. Each file's share of a variable also carries where its chunks lie
(`stored.py`), and each step of the join either updates that or drops it. Stacking, transposing, widening and
unpacking update it, because the nodes can do those. What has lost it is copied if it is a label, and refused
otherwise. So a new rule in import can make attach refuse a series, but cannot make the two differ.

Labels are copied even when they could be attached. xarray reads a dataset's times whenever it opens it, which
would otherwise open every file.

## Other options

| Option | Why not |
| --- | --- |
| kerchunk or VirtualiZarr for the scan | They describe a file by rules of their own, and neither joins files that differ in packing or chunks. |
| Describing netCDF-4 from h5py alone, to open each file once | It repeats netCDF-C's rules for dimensions, strings and hidden attributes. netCDF4 describes, and h5py only lists chunks. |
| An S3 library in the client | botocore took 0.2 to 0.3 s to load and connect, of a budget of 1 s, and users would need keys of their own. The client reads through the nodes instead, which also proves that they can. |
| Refusing files that differ in packing | ERA5's downloads each have their own scale, so that is an ordinary series. |

The netCDF library opens only paths. For a file in S3, h5py first walks the chunk indices through ranged reads.
All that is not a chunk is then fetched into a sparse temporary file, which the library opens. Fetching only
what h5py had read would be less, but the library reads more than that, and would take a hole for data.

## Making a series cheap

These are milliseconds of processor time for each of 2,000 small netCDF-4 files, on a busy machine. Opening and
closing one took 1.0.

| Step | First | Now | What changed |
| --- | --- | --- | --- |
| Scan, in parallel | 5.7 to 6.3 | 4.0 to 4.7 | h5py's low level, in place of its `File` and `Group`. |
| Join, in one process | 0.36 | 0.13 | Files that describe their variables alike share one description, so the rules run once for it. xarray loads only if something is packed. |

A variable that does not lie along time must be compared across all files. The scan hashes its stored bytes
without decoding them, and cells are decoded only for hashes that differ.
