# Open: map layout exhausts nodes

**Found** on 0.3.0 by a tester, which was a model.

**How it shows, and why.** One `add_layout` makes nodes take many times their `memory`, again after every restart.

An array is chunked for series, (1024, 1, 1), on a grid of 3000 x 3000. A user who may write
only there adds a layout of whole maps, of 8.6 MiB each. The builder's slab is never smaller
than one step of a target chunk, so it reads 9 million source chunks at once, in the node's own
process. The layout is in the log, so the nodes do the same when they start again.
docs/limits.md: a node stays within `memory` plus 64 MiB, and docs/series.md: building takes at
most a sixteenth of it.

**Fix.** None has been tried yet.

**Test.** `tests/known_bugs/guards/map_layout_exhausts_nodes.py`, expected to fail.
