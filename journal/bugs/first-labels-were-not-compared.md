# Labels that one part wrote first were not compared with another's values

**Found** in 0.5.0 by a tester, which was a model (`races/first_labels_are_not_compared_with_another_parts_values`). [An earlier fix](part-relabels-anothers-values.md) had left it.

**How it showed.** One rank wrote the latitudes from south to north, and another a field whose own ran from north to south. It was stored upside down.

**Cause.** A part compared its values only with labels that were stored, or that it wrote itself.

**Fix.** Where no stored label vouches for them, a part lists the labels that it assumes, as the coordinate would hold them. `AddParts` compares them with the other parts' lists. Nothing of it is logged.

That needs lists of whole coordinates, which [agreeing tiles](agreeing-parts-are-refused.md) lacked too. A part lists a whole coordinate if its labels are new. The limit of 1,024 labels was sized for 30,000 ranks, so
the ranks share 2^20 labels instead. Each gets at least 1,024. Rank 0 and a ticket get the most, which is 131,072.

**Cost.** About 10 bytes in the part for each such label. Labels past the limit are refused, unless they are committed first.
A committer of 0.5.0 does not compare ranks' assumptions.

**Tests.** The last four of `tests/python/writers/test_parts_and_labels.py`. The very last shows the limit, and is expected to fail.
