# Three lazy reads that differed from plain ones

**Found by** a tester, which was a model. The tests are in `tests/python/datasets/test_lazy_values.py`.

## Dates past 2262 wrapped in dask

`dates_past_2262_wrap_in_dask`: the years 1500 and 9999, between two modern dates, read as other years. The first and last cells chose nanoseconds for the
variable, xarray chose cftime's objects for a block, and dask cast those with no check. The reverse gave integers among cftime's dates.

Every block now has the type that was announced. The opening looks at all dates of a variable of up to 1,024 cells, which costs one more read. In a larger one, a block
that does not fit raises an error that names `use_cftime`, also without dask, where it used to change its type.

## Unwritten packed cells read as their offset

`unwritten_packed_cells_read_as_their_offset`: a plausible 280 K after a resize, or in a frame. A spare count was made the marker only for decoded values in memory. Now undecoded cells and dask's
get it too. A fill never changes, and a file may use every count, so dask's values are computed once beforehand to see whether the count is free. That doubles the
computing of a packed variable that has no marker. Name a `_FillValue` to avoid it. Taking the count unseen would have refused such files halfway through.
If the values need the count, unwritten cells still read as the offset, as they do for values in memory.

## A stream failed for a step that it had not asked for

`stream_of_a_list_fails_for_a_step_between`: the box declared for steps 0, 1 and 3 spans step 2, which was then dropped. A delivery that fails in that way is now planned again, as a plain read is.
