"""Times each of Upwell's interfaces beside Zarr, Icechunk, TensorStore, netCDF-4 and ADIOS2."""
