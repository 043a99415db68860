# Fixes of imports refused ordinary files

A tester, which was a model, compared imports before and after those fixes. Its scripts were lost with a branch.

- A run's folder was refused for a broken link `nemo.exe`. A folder beside netCDF files is never a source, so a broken link there hides none, and is ignored. `test_a_runs_folder_may_have_a_broken_link_beside_its_files` covers it.
- A southern polar grid that had been placed rightly took no more files, since mirroring it changed the last bits of its latitudes. Such a grid is not mirrored. Only the tester's script shows this, as it needs an older build.

Two refusals stay, and the changelog names them. Levels that were stored with wrong units take no more files. And a file whose `standard_name` is an alias of the stored one is refused, since Upwell has no table of aliases.
