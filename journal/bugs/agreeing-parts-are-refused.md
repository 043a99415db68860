# Parts that agree on new labels were refused

**Found** before 0.4.0 by a tester, which was a model. [A fix](part-relabels-anothers-values.md) caused it, whose bug was worse.

**How it showed.** Tickets or ranks rewrote a coordinate in tiles that had halos, or that interleaved. Their commit was refused, and nothing changed.

**Cause.** Each part noted one span and one digest of its labels, so two that overlapped could not be compared.

**Fix.** A part that writes a tile of a coordinate also lists each label's index and digest. Where spans overlap, `AddParts` compares those. The lists are dropped before the commit is logged.

**Cost.** Such a part is some 10 bytes larger for each label.

**Still open.** A part lists at most 1,024 labels, since the committer holds the parts of up to 30,000 ranks in memory. It lists none if it writes the whole coordinate, as every rank
may do at every step. Those are still refused if they overlap unequal tiles. `test_long_tiles_that_agree_may_rewrite_labels` is expected to fail.

**Tests.** `test_parts_that_agree_may_rewrite_labels` and `test_tiles_that_differ_in_one_label_are_refused` in `tests/python/writers/test_parts_and_labels.py`.
