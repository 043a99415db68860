# A served client got cells under labels that had changed

**Found** before 0.4.0 by a tester, which was a model.

**How it showed.** A mesh's `lat` was rewritten, and a Zarr client that had read the old one still got chunks, as did a DAP client of
one array. A request during which a time and its cells were rewritten also gave the new cells.

**Cause.** An array's address was judged only by the coordinates of its dimensions, and only before the cells were read.

**Fix.** It is judged by every label that an export of the array would take along, and again after the read.

**Cost.** Each chunk, and each small DAP reply, lists its array again, and the groups above it. That was not timed.

**Test.** `test_an_array_is_refused_once_any_of_its_labels_has_changed` and the test after it, in `tests/python/serving/test_open_clients.py`.
