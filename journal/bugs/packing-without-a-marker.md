# Unwritten cells of a packing without a marker read as the offset

**Found by** a tester, which was a model, after [the first rules](../one-conversion-of-cells.md).

**How it showed.** Integers were written in part and then got a packing, or got it and then grew. Or a rerun wrote one tile of an imported variable, which emptied the rest of its step. Those cells read as a plausible 280 K.

**Cause.** Each way to an unwritten cell had a check of its own, and each check had an excuse: that the array was made by hand, that the commit brought some cells, that no whole step was unwritten. The rerun had none.

**Fix.** `UnpacksItsFill` says which arrays cannot show a missing cell, and none of those may gain one.

| Way | Rule |
| --- | --- |
| A resize | Refused, whoever made the array. |
| A rerun | From level 8, the log refuses a commit that writes a withdrawn step anew and does not cover it. It sums the fingerprints of the commit's tiles. |
| A later packing | The commit must cover each step, or the nodes must find no cell there that holds the fill. |

| Not chosen | Why |
| --- | --- |
| Give the array another fill with its packing | A chunk that is partly written holds the old fill as cells. |
| Take zero for the marker | Most packings use that count, so right values would vanish. |
| Refuse every later packing, in the log | A file that lacks its `scale_factor` could never be corrected. The log cannot see cells, so this check is the client's. |
| Go by the log's marks of steps | They say that a step was written, and not which of its cells. |

**Cost.** A program that resizes such an array must append, or name a marker. Its ranks must rerun a step in one commit. A later packing reads the array once on the nodes, and is refused if a written cell is zero, until it comes with a marker of either kind.

**Gaps that nobody can refuse.** A late variable grows with its run, since it never holds a model up, and a rerun that gives a step another time empties it. To refuse such a variable when it is made would refuse every finished dataset that gains one.
So readers now go by the log's marks: `UnmarkedGaps` are the unwritten steps of a late or restarted array that it has not published. Those and its outdated steps read as NaN in xarray, which then gets the counts as floats, and in mirrors and views.
An export, the server and a statistic refuse them. The log refuses a write of only a part of a step that a restart has emptied.

Our first rule took every unwritten step for a gap. But an import leaves out blocks that hold only the fill, so a dry day's zeros would have vanished.

**Left.** Cells that an earlier release left unwritten in a step that it wrote or published are the same bytes as counts of zero. So are those that a program leaves out of a late variable's step: the log marks only whole steps, and to demand one commit would refuse ranks that write tiles.
`fill_value=0` says that zero is a value. C++'s bare `edit::Resize` is not checked, since appends use it too.

**Tests.** In `tests/python/test_gaps_in_integers.py`. `test_the_rest_of_a_late_packings_partly_written_step_is_missing` is expected to fail.
