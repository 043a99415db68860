# What a valid range may mask

**Problem.** A tester, which was a model, found three ways in which `import --append` erased stored cells, and four in which dates or right cells went missing. All had one cause. `valid_range` and its kin were applied to things that they were not written for: to times, to floats that had been unpacked, and to other days' cells. Five modules each had part of the rule. One knew of limits in physical units, another of limits that are left from a packing, a third spared times, and an import knew only the first.

**Decision.** `_cells/ranges.py` says which limits mask, and every mask is built from it. A conversion keeps a limit that masks by converting it. It keeps a limit that masks nothing only if that still masks nothing afterwards.

| Question | Options | Choice |
| --- | --- | --- |
| Limits in physical units, once the cells are floats | Widen them by half a step; convert them to counts; drop them; rename them | Rename them, as NCEP does, to `unpacked_valid_range`. The first two would begin to mask flags that lie far outside, so one file and two files would differ. |
| Stored cells outside their range, when an append copies the array | Make NaN of them, as a series does; keep them and drop the range; keep both | Keep both. xarray gave those cells as values, so NaN loses them. Without the range, a map would show flags as values. |
| A new valid cell lies beyond a stored invalid one | Unmask the stored cell; erase it; refuse | Refuse, as `to_upwell` did already. One range cannot describe both days. |
| netCDF's default fill in a copied array | Keep the number; NaN | NaN. It is a marker, and would be a plain number in the wider type. |
| A wider range in a new file | Copy the array to floats, as before; widen the range | Widen it. A copy is impossible under a window, and ends open readers. |

**The comparison.** The copy is read back from the cluster and compared with the old array, by `_cells/sameness.py`, which does not use the conversion. Values, missing cells and validity must all agree, and dates from floats may differ by 10 µs. Text is compared with what was planned. This costs one more read of each array, only when an append widens one, and a third if the old one has a range that masks.

**A wrong guess.** We first thought that an append should equal one import of the same files in every cell. It cannot: an import may make NaN of a cell that nobody has yet read, and an append may not. The same holds for a float's default fill, which one import turns into NaN if the files' types differ, and an append leaves as it was. Either way it is missing to netCDF4 and to the server, as it was in its file.

**Old data.** Release 0.7.0 left physical limits on floats that it had unpacked, and nothing tells them from true ones. An append lets such a range widen over stored cells if its file has the same limits in physical units. Until then a series at a point hides those cells, unless the attribute is deleted.
