# A part that added a step overwrote another one

**Found** in 0.3.0 by a tester, which was a model (`core/part_with_labels_overwrites_appended_step`).

**How it showed.** Another client appended between a part's labelled resize and its commit. Both got the same index, and the
acknowledged step was replaced.

**Cause.** Every condition on shapes was erased from a part. Earlier work on 0.4.0 refused the commit only if the other step
had been published. Two parts of one commit that added different steps also both took the same one.

**Fix.** An append's condition stays in the part, with its first step and a digest of what it adds. The commit fails with
`InvalidArgument` if the shape has moved, or if two parts add different things at one step.

**Cost.** Any growth or withdrawal refuses such a part, and the parts must be made again. Each append hashes its cells. A
committer of 0.3.0 checks only the shape.

**Test.** The first three of `tests/python/datasets/test_planned_writes.py`. The script was adapted to wait for both ranks, since a
rank that is never asked about its failure makes the exit status 1.
