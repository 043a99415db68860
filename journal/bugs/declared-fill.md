# A declared `_FillValue` was not the fill

A tester, which was a model, found it in 0.3.0 (`languages/declared_fill_value_reads_as_data`). Unwritten land of a
packed variable from Fortran or C++ read as 273.15 K.

**Cause.** Only Python took the fill from the attributes at creation. An attribute that was set later changed nothing,
in any language.

**Fix.** `CompleteSpec` takes the fill from them. A later marker is refused if the fill is zero, and the array has no
steps or unwritten ones. `_FillValue` is refused after that too, as in netCDF: written steps may have gaps, and so may later ones. Changing the fill instead was weighed and not built: every node and open handle holds it, and
other ranks may be writing by then.

**Cost.** A C or Fortran program that set the attribute before it wrote must now give `fill_value`, even if it writes
every cell. One that set it afterwards must do the same, or set `missing_value`, which is taken once every step has been written
to, and speaks only of stored cells. A first fix took `_FillValue` then too, and cells that were left out read as zero.

**Tests.** `test_a_marker_is_refused_while_unwritten_cells_would_read_as_zero` in `tests/python/datasets/test_values.py`, and for
C++ `tests/cluster/at_exit.cpp`.
