# The member that went first after a full stop was not fit to

**Found** in the work on 0.4.0 by a tester, which was a model (`etcd_member_from_before_recover_wins`,
`etcd_damaged_db_blocks_restart`). 0.3.0 chose in the same way.

**How it showed.** A member that had been away during a recovery came back after a power cut, led with its old log, and overwrote
or split the new one. And a member with a damaged database panicked at each start, while the two sound ones waited for it.

**Cause.** The roll call went by the end of each Raft log alone.

**Fix.** Members also tell the last batch that they have committed. One that Raft would prefer, although it lacks that batch, stands
back until the others have a quorum. So does one whose etcd ends three times in a trial before its real start.

**A bug of the first fix.** Such a member then rejoined with its own data, and never caught up: a follower that has committed other
entries than the leader's takes no more. It now takes a new identity if it has committed further than the others, or if its files stay
unchanged through three tries.

**Cost.** After a full stop, the first members start etcd twice.

**Tests.** `test_a_member_from_before_a_recovery_does_not_lead_after_a_power_cut`,
`test_two_sound_members_start_although_the_longest_log_has_a_damaged_database` and
`test_a_member_with_another_history_gets_the_others_keys`.
