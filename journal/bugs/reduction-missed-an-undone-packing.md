# A reduction missed a packing that was changed and put back

**Found by** the model that made [the earlier fix](reductions-mix-weights-and-versions.md), from reading. Eight threads beside a writer that changes `add_offset` back and forth reproduced it at the first try.

**Cause.** The attributes were compared before and after, by their values.

**Fix.** The count of restarts is compared too, since it rises with each change of meaning. That holds once the upgrade from 0.5.0 is finished.

**Cost.** A reduction during which its run restarts, or a label is overwritten, is made again in a snapshot.

**Test.** `test_a_reduction_notices_a_packing_that_was_put_back` in `tests/python/datasets/test_packings.py`.
