# The loss of the latest pulse stopped write-back

**Found** by a tester, which was a model, and admitted in the README of 0.5.0.

**How it showed.** One empty object went missing, and nothing was archived until an operator created it again.

**Cause.** Nodes know the real archive by the log's pulse, so an archive without it passed for an older copy.

**Fix.** The committer stores the pulse again if the directory is the very one in which it was stored, has no other log's pulses, and has the recovery point and every object that the log counts on.
That check reads the whole index, as for a copy.

**Test.** `test_write_back_goes_on_without_the_latest_pulse`.

**Left.** In S3 the operator must still create it. Each request there may reach another place under the same name, so the check could pass in the original while the pulse lands in an older copy.
