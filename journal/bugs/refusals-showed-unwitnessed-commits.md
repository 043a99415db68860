# Refusals and revocations showed what an old disk could undo

**Admitted** in [an earlier entry](unwitnessed-commit-was-seen.md#readers), and reproduced in the simulator by a model.

**How it showed.** The archive was away, and a third machine noted no bookmarks. A revocation ended with `OutcomeUnknown`, but its user was denied, and the list of users lacked it. A writer's staging was told that there was no such array, while a deletion waited for its witness.

**Cause.** The gate guarded a list of requests that show cells or the catalog. Revocations were kept off the list of unwitnessed commits, since they are logged even while nothing can witness them, and would hold up other answers.

**Fix.** Every refusal of a client's request that tells of the state now passes the gate, outside the check of rights. So does the search for a token. Revocations are on the list, but only denials and the list of users wait for them.
A revoked user gets `Unavailable` meanwhile, and never cells.

The entry also named the marks of whole steps. Those that a user can see are in the array's entry, which the gate compares. The count of settled steps in a guess's answer reaches no caller, and says only what one panel speaks for.
A log that goes back ends that panel. So we found nothing that an old disk could contradict, and did not make followers wait for it. The nodes' own expiry is not held either, since it would be repeated.

**Cost.** One more coroutine for each request that was not gated, which was not timed.

**Tests.** `UnwitnessedRefusal.*`.
