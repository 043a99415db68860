# A date that was wrong from the start gave cells of another time

**Found** while [a leap's case](date-mended-during-a-stop.md) was being fixed, by the model that fixed it.

**How it showed.** The committer's date was ten minutes off from its start, and was put right while the whole cluster was stopped. `at=TIME` then showed a later overwrite, or missed an earlier one.

**Cause.** While a cluster runs, its monotonic time ties each stamp to the caller's clock. Nothing measures a stop, so for earlier stamps the committer's date was the only witness.

**Fix.** A change carries its writer's date. The committer logs that only if it differs from its own by over a second, and the change's stamps keep it.
After a stop, the change may lie anywhere between the two dates, and a time in that span is refused.

| Option | Why not |
| --- | --- |
| The other nodes' dates | One bad time server sets them all, as in the test. A node that applies a batch late also cannot tell that from a date that is behind. |
| Heed the writer's date without a stop too | One laptop with a wrong date would cost times that the running clock can answer. |
| Refuse every time before a stop | That is most of what history is asked after an incident. |

**Test.** `test_a_date_that_was_wrong_from_the_start_hides_no_change`, in both directions.

**Cost.** Ten bytes in each request to commit. After a stop, times near the changes of a writer with a wrong date are refused, and their moments must be named.

**What is left.** If the writer's date was wrong alike, or the writer is of 0.5.0, the change has only that one date. A time that such a writer took from its own clock still means the right cells in the first case.
