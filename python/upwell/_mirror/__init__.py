"""`upwell mirror`: keeps a copy of a group as plain Zarr or Icechunk. See journal/mirror.md."""
