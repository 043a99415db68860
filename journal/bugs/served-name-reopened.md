# An open client of `serve` got a new dataset's cells once anybody opened the name again

**Found** on 0.3.0 by testers, which were models (`datasets/serve_zarr_one_replace_then_reopen`, `serve_admitted_zarr_several_forms`,
`serve_admitted_pydap_after_reopen`, `more-datasets/serve_zarr_snapshot_taken_again`).

**Cause.** A request for a chunk does not say which dataset its client opened, and the server went by the token's last open.

**Fix.** A name that has had another meaning gets the status 410, with the address of its present one. [Serving](../serving.md) has the design.

The four scripts open the name again, and stop at that refusal. Copies that let the second open fail, and are otherwise the same, exit with 0:
the first client is refused, and gets no other cells.

**Cost.** A program that opens a replaced name must ask `/current` for its address.

**Tests.** `test_a_name_that_passes_to_another_array_gets_another_address` and `test_an_open_client_never_decodes_another_arrays_cells`.
