# A drain retired the last second machine, and so stopped all writes

**Found** in the work on 0.4.0 by a tester, which was a model.

**How it showed.** Of three machines, one was down. `drain` of another succeeded, left both copies of every shard on the third, and writes failed until the first was back.

**Cause.** The checks counted nodes that were down as staying.

**Fix.** The committer refuses a drain if the nodes that are up can take writes with the leaving ones, and not without.

**Cost.** To shrink a cluster with a dead machine, drain that one first.

**Test.** `test_a_machine_that_is_down_does_not_count_as_the_second`.
