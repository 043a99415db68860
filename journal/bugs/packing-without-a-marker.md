# Unwritten cells of a packing without a marker read as the offset

**Found by** a tester, which was a model, after [the first rules](../one-conversion-of-cells.md).

**How it showed.** Integers were written in part and then got a packing, or got it and then grew. Or a rerun wrote one tile of an imported variable, which emptied the rest of its step. Those cells read as a plausible 280 K.

**Cause.** Each way to an unwritten cell had a check of its own, and each check had an excuse: that the array was made by hand, that the commit brought some cells, that no whole step was unwritten. The rerun had none.

**Fix.** `UnpacksItsFill` says which arrays cannot show a missing cell, and none of those may gain one.

| Way | Rule |
| --- | --- |
| A resize | Refused, whoever made the array. |
| A rerun | The log refuses a commit that empties a step and does not cover it. It sums the fingerprints of the commit's tiles, as for a doubted step. |
| A later packing | The commit must cover each step, or the nodes must find no cell there that holds the fill. |

**Not chosen.**

| Option | Why not |
| --- | --- |
| Give the array another fill with its packing | A chunk that is partly written holds the old fill as cells. |
| Take zero for the marker | Most packings use that count, so right values would vanish. |
| Refuse every later packing | A file that lacks its `scale_factor` could never be corrected. |
| Go by the log's marks of steps | They say that a step was written, and not which of its cells. |
| Keep a rerun's old cells until tiles have covered the step | It spares a refusal, but a mistaken `unpublish` could no longer be undone by a publish. |

**Cost.** A program of 0.6.0 that resizes such an array must append, or name a marker. A later packing reads the array once on the nodes, and is refused if a written cell is zero, until it comes with a marker of either kind.

**Left.** Cells that an earlier release left unwritten are the same bytes as counts of zero. Such an array that is late also grows with its run, since a late variable never holds a model up.
`fill_value=0` still says that zero is a value, for an array that is made at its full size. C++'s bare `edit::Resize` is not checked, since appends use it too.

**Tests.** Five in `tests/python/datasets/test_gaps_in_integers.py`, of which 14 cases failed first.
