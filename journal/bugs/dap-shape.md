# An open netCDF client got shifted cells or zeros

A tester, which was a model, found it in 0.3.0 (`files/dap_append_shifts_open_clients_cells`,
`files/dap_unpublish_gives_open_client_zeros`, `files/window_is_frozen_by_cookie_jar`). After an append it got other
variables' cells, and after `unpublish` zeros. With a jar of cookies, a window never moved.

**Cause.** The library asks for a whole variable without indices, and lays the reply out in the shape that it opened.
The server answered in the present shape. The window froze because 0.3.0 obeyed its cookie at an opening too; windows
have since moved into the address.

**Fix.** Each `.dds` ignores any cookie and sets a new one with the dimensions' lengths. A `.dods` takes the indices
that it lacks from there, and is refused if steps among them have been withdrawn. The server still keeps nothing.

**Cost.** A netCDF client whose cookies are removed on the way cannot read a whole variable. Nor can it along any
dimension past about the first 300, which fill the cookie.

**Test.** The tests of netCDF clients and of the jar in `tests/python/serving/test_open_clients.py`.

The first version also refused withdrawn labels. The library fetches those together with its first read of anything,
so every read failed.

**A regression.** Another model found that the cookie mixed up unnamed dimensions
(`dap_cookie_mixes_unnamed_dimensions`). They are `dim_0` and `dim_1` in every array, whatever their lengths, and the
cookie had one length for each name. A larger array read as uninitialised memory, and a smaller one failed. An axis that
differs from the first of its name now has an entry of its own, which counts towards the 300. The test is
`test_unnamed_dimensions_keep_their_own_lengths`.
