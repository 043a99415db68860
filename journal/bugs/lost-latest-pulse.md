# The loss of the latest pulse stopped write-back

**Found** by a tester, which was a model, and admitted in the README of 0.5.0.

**How it showed.** One empty object went missing, and nothing was archived until an operator created it again.

**Cause.** Nodes know the real archive by the log's pulse, so an archive without it passed for an older copy.

**Fix.** The committer stores the pulse again if the directory is the very one in which it was stored, has no other log's pulses, and has the recovery point and every object that the log counts on.
That check reads the whole index, as for a copy.

**Test.** `test_write_back_goes_on_without_the_latest_pulse`.

## In S3

Each request there may reach another place under the same name, so the check could pass in the original while the pulse lands in an older copy. Only a copy is made within one place.
So the pulse is copied from an object that no place has unless it has every confirmed upload.

- Uploads are confirmed only by a pulse that a node has asked for. From level 6 on the log keeps the last two pulses before its own, as far as nobody asked in between. Either will do.
- A pulse that was asked for has no such equal, so it gets a copy in `spare/` once it is logged.

The checks for another log's pulses, and for the bucket's identity, come first as they do in a directory.

| Option | Why not |
| --- | --- |
| A spare for every pulse | It nearly doubles an idle cluster's bill. |
| Check all objects beside a probe, and copy the probe | A root whose uploads were confirmed in the original could be logged after the check. |
| Any pulse that the bucket has | One that was never logged may be in a copy that lacks uploads. |

**Cost.** One more billed request for each pulse that is asked for. A copy of an idle cluster's bucket under the same name passes for fresh 4 s longer.

**Tests.** `Pulses.TheLatestIsStoredAgain…`, `Pulses.ALostOneNeverLands…` and `test_write_back_to_s3_goes_on_without_the_latest_pulse`.
