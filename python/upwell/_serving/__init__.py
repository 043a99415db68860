"""`upwell serve`: datasets as Zarr and as OPeNDAP, over HTTP."""
