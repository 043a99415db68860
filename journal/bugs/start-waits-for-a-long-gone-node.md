# After a power cut, etcd waited for a node that had long been dead

**Found** by CI, where `test_every_first_machine_dies_in_turn_and_the_rest_outlast_a_power_cut` failed once under load. Two of three machines were back, and did not serve within 120 s.
No logs were kept, and over 30 runs on starved cores all passed. Reading gave two causes. Each fails in that way when it is forced, and we cannot tell which one CI met.

## The wrong list of witnesses

**Cause.** Each node keeps a list of the nodes that a start must hear, and drops one that it has seen dead for ten failure timeouts. etcd's members took only the list of the node with the furthest bookmark.
But each node counts that time by itself, and saves its list after its bookmark. So the node that stopped last could have read one batch more and still name the dead one.
With one more machine absent, two were in doubt, and the members waited for good.

**Fix.** A list states the last registration that it accounts for. Any list with the newest registration will do, since between two registrations nodes only drop out.
One that counts on more bookmarks than a further node's list is passed over. Lists of 0.5.0 lack the field, and go by the bookmark as before.
This also ends the opposite mistake, in which the furthest node's list lacked a newcomer that another list named.

To take any list at all would be wrong, since the dead node may have registered again. To measure the ten timeouts by the log's clock would leave the gap between the two files.

**Cost.** Where `upwell etcd` is used, each node rewrites that small file after a registration, at most ten times in a failure timeout.

**Tests.** `test_a_long_gone_node_is_not_awaited_although_the_last_to_stop_had_not_noted_that` failed before the fix, at the same line as in CI. `ColdStart.AnyListWithTheNewestRegistrationSaysWhoMustBeHeard` has the limits.

## A power cut that was none

The tests' `stop_all` killed one process, waited for its end, and went on to the next. If the second node took over a second to end, the third expelled it while etcd still had a majority.
A start [waits for a machine that was left alone](orderly-stop-leaves-a-member.md), as the manual says. With a gap of 1.5 s at that point, 5 of 5 starts waited. With up to 0.4 s, none of 15 did.
`stop_all` now kills all before it waits for any.

That wait stays. A lone machine's commits now wait for a pulse, so the archive could vouch for the log. But those of 0.5.0 did not, and nor do those of a cluster on one machine.
