# An open reader of a mirror unpacked the wrong cells

**Found by** a tester, which was a model.

**How it showed.** An append unpacked an array. A reader that had the plain mirror open then got 20.01 to 20.03 for 11 to 29, with no error.

**Cause.** The new array's chunks went under the old keys, in the same type and shape, and the reader applied the old scale to them.

**Fix.** An array that replaces one of another type, packing, marker or units gets chunks of another size, by one more cell along one dimension. No reader can decode those by the old metadata. Later replacements keep or raise that size, so an earlier one comes round only after 16.

| Not chosen | Why |
| --- | --- |
| Other keys, by another separator | There are only two, and the reader would get fill, not an error. The ledger and each listing would have to know of both. |
| A further codec, such as a checksum | Not every reader has it. |

**Two more ways.** An array whose packing or markers were edited in place kept its chunks. It is now sent again in chunks of another size, like one that was replaced, and is missing from a plain mirror meanwhile.
And the mirror remembered nothing of an array that it had deleted in an earlier update. It now keeps the type, coding and chunks of the last 4,096 in `former.json`. They are not in the ledger, which is stored twice in each update, and which 0.7.0 must still read.
`test_an_open_reader_fails_however_the_packing_changes` shows both.

**Left.** A scalar has no chunks to change. An edit of `units` alone keeps the chunks, since a run that starts again each day makes one each day. There an open reader still applies the attributes that it has. Icechunk has no such case.

**Test.** `test_an_open_reader_never_unpacks_the_cells_of_another_packing`.

**A second tester** widened an array twice. The third array's chunks had half the steps, fell back to the usual width, and so had just the bytes of the first. A raised size is now kept whatever the other axes do. `test_an_open_reader_fails_after_two_widenings` shows it.
