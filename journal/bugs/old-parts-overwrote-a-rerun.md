# Tickets and waiting ranks overwrote another run's step

**Found** by testers, which were models.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A ticket of the old run overwrote the rerun, in a variable of another order. | Withdrawals were kept only along an array's order. | An array keeps its last turns along any axis, and the log compares them with what the ticket saw. |
| A ticket landed in a step that had got another time, or that another client had appended. | It had no condition on either. | A new time is a turn. A step that the ticket did not see must not have been published. |
| It landed in a step that another client had added and written, and not yet published. | A job's own tickets in two commits look the same, but for their tiles. | It must not overwrite cells of a step that it did not see. The history lists those boxes already. |
| Waiting ranks overwrote a rerun that had yet to publish. | Only a published step refused them. | So does one that has been written since. |
| They overwrote a published one after a failover. | Only the dead committer knew since when they had waited. | A part that got no answer says when it began. |

**Cost.** After a failover, ranks may be refused for a restart that came just before their parts. So may a ticket that outlives eight turns. Tickets for a new step that overlap, or interleave by strides, must be in one commit.

**Open.** A ticket of another order still lands in a step that another client has added and not yet published. [The design](../attempts.md#what-stays-open) says why.

**Tests.** `test_a_ticket_lands_only_in_the_step_that_it_was_made_for`, `test_a_ticket_for_a_new_step_spares_one_that_another_client_is_writing`, and `WaitingRank` in the scenarios.
