# One conversion of cells

## The problem

A tester, which was a model, wrote nine scripts against 0.6.0 in which a right cell showed as missing, a missing one as a value, a value was rounded, or bounds stayed behind their
time. Three had been patched since, each where it showed. The cause was common. Six places converted cells, and each knew another part of what makes a cell missing:

| Place | Markers | xarray's least int64 | Valid limits | Text |
| --- | --- | --- | --- | --- |
| `to_upwell`, decoded values | Yes | No | Converted only with a packing | Yes |
| `to_upwell`, undecoded values | Yes | Only in dates | No | Yes |
| Series and `--append`, in five readers | Yes | Yes | Applied | No |
| Views | Yes | Only in dates | Applied only if packed | Made empty |
| The server | Yes | No | Applied | No |
| Handles | No | No | No | No |

Four places also decided which units bounds inherit.

## The design

`_cells.Coding` is a type with its attributes, and alone says which cells are missing and what the others stand for. `_cells.convert` takes cells from one coding to another. Missing cells become the target's
marker, and any other cell that would change or read as missing is refused. Decoded values are cells of a coding without attributes, so encoding them is the same call. `limits.py` carries valid
limits across the same pair of codings, and `bounds_attrs` says how bounds count. The callers only choose the target.

Handles store numbers as they are, so they use `Coding` to refuse, and to give missing values the array's marker. Views count times through `Clock`, since they must agree with the placing of steps.

## Choices

**One range for cells of many files.** An array has one valid range, and each file may have its own.

| Option | Why not, or what it costs |
| --- | --- |
| Keep the first range, as 0.6.0 did | It hides valid cells. |
| Widen it, as the first patch did | A cell outside its own file's range becomes valid if another file's range holds it. |
| Write such cells as missing, as an import does | xarray shows them, and keeps attributes through arithmetic. A stale range would silently destroy values. |
| **Widen it, and refuse if any cell would change sides** | The stored cells are read once whenever the range must grow. It grows only when a new valid cell lies outside it, which records make ever rarer. |

Dask's cells cannot be seen beforehand. So the range grows to their own, and without one a cell outside the stored range is refused. The read holds a watch on the array, so a write that comes meanwhile makes it start again. A condition on the attributes ends a watch, and a commit with tickets puts such conditions first, so the first try never committed.
Stored times are not read, because 0.6.0 left
limits in days on times in seconds, and every append to those would be refused.

**Who has asked for rounding.** 0.6.0 looked for `source` in the encoding, which only some backends set. A list of other backends' keys missed SciPy's and `decode_cf`. But xarray's decoding always
leaves a `numpy.dtype` there, where people write `"int16"`, and a wrong guess only keeps more digits. An inherited packing now rounds nothing: not a later step, and not the files that `xarray.concat` has put
under the first one's encoding. Floats still round to the stored float type, as the manual has always said, since nearly every computed value is a float64.

**Missing dates.** Declaring the marker only in exports would have left `decode_times=False` with -9.2e18. So int64 times get a `_FillValue` when they are created, as narrower ones already did. Coordinates and bounds get none until they need it.

**Bounds in plain "days".** They keep their own unit, and take the date of their time. That also reads rightly the bounds that 0.6.0 left in days beside a time in seconds, if the date stayed.

## What was measured

`tests/python/routes` has 25 ways in and 7 ways out. Each dataset tried the ways in at random until one took it, and was then read by every way out, of which a view has 5.

| Code | Datasets | Compared | Readings | Refusals on the way | Datasets that differed |
| --- | --- | --- | --- | --- | --- |
| 0.6.0 | 105 | 99 | 660 | 131 | 29 |
| This design, same seeds | 105 | 102 | 708 | 79 | 0 |
| This design, seeds 20000 to 21999 | 2,000 | 1,955 | 13,650 | 1,555 | 0 |

So the long run sent each dataset by one way in, not by all. No way took the other 45. Another 2,219 tries were passed over, because xarray cannot open or join those files in that way, or the route does not suit them. The refusals that were looked at were of other
units, of values that the first file's type cannot hold, or of files that cannot be attached. The run was not of one commit: fixes for handles came in after about 1,150 datasets, and the last 250 also had the new placing of steps.

Short runs before it found three faults in the new code: netCDF's strings were not compared with their marker, missing text became empty in an array that had no marker, and views left bounds in plain days behind.
A tester, which was a model, then found four kinds of value that handles still misread, and one conversion that had been lost. The checker draws none of those.

The code did not shrink. The eleven files that held it had 2,266 lines, and with `_cells` and `_xarray/validity.py` they have 2,727. The copies are gone, but handles had next to no checks, and nothing kept a cell outside its range.

## Gaps in integers that no attribute marks

**Files of different widths.** netCDF4 masks the default fill of a variable's type, and xarray does not. In a wider type that count is a plain number.

| Option | Why not, or what it costs |
| --- | --- |
| Put the wider type's default fill in its place | xarray would show another number than in the file, and the nodes cannot do it for attached files. |
| Always make floats | Counts and ids in `int32` beside `int64` would become floats, or be refused. |
| **Make floats only if a narrower file has such a gap** | The narrower files are read once more, up to the first gap of each. So is a stored array whenever a wider file is appended to it. An `int64` that no float holds is then refused. |

**A packing that is made by hand** filled with zero, which reads as the offset. It now fills with netCDF's default, which readers are told of. A program that stores that very count as a value loses it to the mask, as it would in any
netCDF file, unless it gives `fill_value=0`. To refuse every such array would have stopped programs that write all their cells. Bytes have no default and often use all counts, so there the caller must choose.
A packing that is set later, on an array that fills with zero and has unwritten steps, is refused just as a late `_FillValue` is, unless cells come in the same commit.

**An imported packing** may use every count, so none is declared for it. A `resize` of the array, of its group or from C is refused until it has a marker. `grid/packed_fill.cpp` owns both rules.

## What is left

- An array's fill never changes. So a packed array that an earlier release made by hand with the fill zero keeps it, and nothing tells its unwritten cells from counts of zero.
- A late packing passed on steps that were partly written, [until it was judged by the cells](bugs/packing-without-a-marker.md).
- C++'s bare `edit::Resize` is not checked, since appends use it too.
