# A virtual HDF5 dataset with a file gone was imported as zeros

A tester, which was a model, found it in 0.3.0 (a lead with no script). The import exited with 0.

**Cause.** HDF5 reads fill for a source that it cannot open, and the netCDF library shows the variable as a contiguous
one.

**Fix.** A scan looks for each source where HDF5 would, and refuses the file if one is missing. Sources that are named
by a pattern are open-ended, and are not checked.

**Cost.** A netCDF-4 file with contiguous variables is opened a second time, by h5py.

**Test.** `test_a_virtual_dataset_needs_all_its_sources` in `tests/python/files/test_file_meanings.py`.
