# Tickets and waiting ranks overwrote another run's step

**Found** by testers, which were models.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A ticket of the old run overwrote the rerun, in a variable of another order. | Withdrawals were kept only along an array's order. | An array keeps its last turns along any axis, and the log compares them with what the ticket saw. |
| A ticket landed in a step that had got another time, or that another client had appended. | It had no condition on either. | A new time is a turn. A step that the ticket did not see must not have been published. |
| Waiting ranks overwrote a rerun that had yet to publish. | Only a published step refused them. | So does one that has been written since. |
| They overwrote a published one after a failover. | Only the dead committer knew since when they had waited. | A part that got no answer says when it began. |

**Cost.** After a failover, ranks may be refused for a restart that came just before their parts. So may a ticket that outlives eight turns.

**Open.** A ticket for a new step still lands in one that another client has added and not yet published. [The design](../attempts.md#what-stays-open) says why.

**Tests.** `test_a_ticket_lands_only_in_the_step_that_it_was_made_for`, and `WaitingRank` in the scenarios.
