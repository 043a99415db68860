# A rank that missed the answer to its meeting failed every write

**Found** in the work on 0.4.0 by a tester, which was a model (`missed_meeting_fails_every_write`).

**How it showed.** A rank was cut off for 35 s as the last one came. By the first write the log had forgotten the meeting,
and the ranks never agreed on their ids again.

**Cause.** The rank asked once, and threw its doubt away.

**Fix.** It keeps asking in the background until it knows.

Rejected: meeting anew after any failed write. A rank that had not heard of the failure would then fail the next write too.

**What is left.** If the cut lasts longer than the write window, the log has forgotten before the rank can ask. Its writes
then fail with an error that says to use a new key. `OneJob.WritesThoughARankWasCutOffAtTheMeetingForLongerThanTheWindow` expects that failure.

**Cost.** None.

**Test.** `OneJob.WritesThoughARankMissedTheAnswerToTheMeeting`.
