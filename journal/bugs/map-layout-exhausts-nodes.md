# A layout of maps exhausted the nodes

**Found** on 0.3.0 by a tester, which was a model.

**How it showed.** A layout of whole maps was added to an array with chunks of (1024, 1, 1) on 3000 x 3000. Nodes with a
`memory` of 128 MiB took 650 to 760 MiB.

**Cause.** A slab was never smaller than one step of a target chunk, which here meets 9 million source chunks. The limit
on chunks was also reckoned from bytes, which undercounts when a slab takes one step of a long chunk.

**Fix.** `Slabs` counts the chunks of both layouts that a slab meets, and cuts inside a target chunk if it must.

**Test.** `Slabs.MeetFewChunksOfEitherLayout`, and `test_a_layout_of_maps_on_an_array_of_series_is_built_in_parts` for
the cells. The second is too small to show the memory, and passes on the old code.

**Cost.** Such a target chunk is written in several pieces.
