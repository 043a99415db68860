# A declared `_FillValue` was not the fill

A tester, which was a model, found it in 0.3.0 (`languages/declared_fill_value_reads_as_data`). Unwritten land of a
packed variable from Fortran or C++ read as 273.15 K.

**Cause.** Only Python took the fill from the attributes at creation. An attribute that was set later changed nothing,
in any language.

**Fix.** `CompleteSpec` takes the fill from them. A later marker is refused if the fill is zero, and the array has no
steps or unwritten ones. Changing the fill instead was weighed and not built: every node and open handle holds it, and
other ranks may be writing by then.

**Cost.** A C or Fortran program that set the attribute before it wrote must now give `fill_value`, even if it writes
every cell. Once every step has been written to, the attribute is taken, since that is the only way to declare a marker
for stored cells. Cells that were left out then still read as zero.

**Tests.** `test_a_marker_is_refused_while_unwritten_cells_would_read_as_zero` in `tests/python/test_values.py`, and for
C++ `tests/cluster/at_exit.cpp`.

`test_cells_that_were_left_out_are_missing_under_a_late_fill_value` in `tests/cluster/test_open_bugs.py` shows those
zeros, and is expected to fail.
