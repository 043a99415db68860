# A ticket's values came under first labels that another commit stored

**Found by** the model that made [the earlier fix](first-labels-were-not-compared.md), which left it open.

**How it showed.** A part had values for the latitudes 10, 20 and 30 while the coordinate was unwritten. Another commit stored 30, 20 and 10, and the ticket still committed. First labels in classic netCDF text were not compared between parts at all.

**Cause.** The labels that a part assumes were compared only with those of the same commit, and text was never listed.

**Fix.** Whoever commits tickets reads those of the assumed labels that have been stored since, and compares their digests (`client/labels/assumed_labels.cpp`). Rows of characters are listed like numbers.
A ticket lists any number of labels, since its lists reach no node. So the limit of 131,072 holds only for ranks.

**Not chosen.** A condition in the log that the labels are still unwritten would refuse the plain case, where one process stores the very labels that its workers have.
Labels that are stored during the committing call count as later than it, and first labels are never compared with earlier cells.

**Cost.** One question and at most one read for each such coordinate and 262,144 labels, and some 10 bytes of the ticket for each label. It was not timed.

**Later.** [Generations of labels](../generations-of-labels.md) ended that limit, and compare a waiting rank's labels too.

**Tests.** The last three of `tests/python/writers/test_parts_and_labels.py`.
