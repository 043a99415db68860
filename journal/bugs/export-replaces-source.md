# `export --replace` deleted an attached source

A tester, which was a model, found it in 0.3.0 (`files/export_replace_deletes_attached_source`). With `--select`, the
other steps were gone for good.

**Cause.** The target was never compared with the sources, and a client knew only an array's first and last file.

**Fix.** A new request lists an array's files. An export refuses a target that is or holds a file of any array that
the user can see, also through links.

**Cost.** Replacing a target reads the manifests of all those arrays, twice. A node of 0.3.0 lacks the request, so
during an upgrade only first and last files may be guarded. Sources of datasets that the user may not read, or that
only somebody's unnamed snapshot holds, are not.

**Test.** `test_an_export_replaces_no_source` in `tests/cluster/test_source_guards.py`.

**A gap.** A later tester's lead was that the first fix passed over a source which only a named snapshot still used.
The export now lists every named snapshot too, at two requests for each. The test is
`test_an_export_replaces_no_source_that_a_snapshot_holds`.
