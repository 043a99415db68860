# The append of C and Fortran saw only the outermost time

**Found** by testers, which were models.

**How it showed.** A nest's step was published with fill or a repeated time for its label, a restart could not change a time under another name, and a
nest could grow without its run.

**Cause.** The call gave the planner one label, though the transaction's writes held the others, and an append by index skipped the check
for shared steps.

**Fix.** If the group has other times, the append is planned at the commit, with the times that the transaction writes. A nest's must be there.

**Cost.** For such a group, a refusal comes from the commit, and the append's edits follow the transaction's others. Times in other
ranks' parts or in tickets are not compared.

**Tests.** `tests/python/steps/test_c_appends.py`.
