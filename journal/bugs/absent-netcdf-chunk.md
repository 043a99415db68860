# Chunks that a model wrote after attaching read as fill

A tester, which was a model, found it in 0.3.0 (`files/attached_netcdf_gives_fill_for_cells_written_since`).
`--refresh` found no change either.

**Cause.** A chunk that was absent from a netCDF file's table was answered without a look at the file, so its checksum
always matched.

**Fix.** Such a chunk is fill only while the file has its old size and modification time.

**Cost.** Each read of one looks at the file. A copy that loses its times, or an edit of the header, makes a sparse
file's unwritten chunks fail, since the nodes cannot read HDF5's index to see that they are still absent.

**Test.** `test_a_netcdf_chunk_that_was_unwritten_is_fill_until_its_file_is_written` in
`tests/cluster/test_source_guards.py`.
