# A member of etcd could not be replaced at another address

**Found** on 0.3.0 by a tester, which was a model (`upgrade/etcd_member_cannot_be_replaced`).

**How it showed.** The try failed and left a learner behind, after which the old address could not join either.

**Cause.** A member was found by its address alone, so the dead one was never removed.

**Fix.** The work on 0.4.0 had mended it before the report: the member that has this one's place in the list is removed,
whatever its address, once it no longer answers. The script passes because the replacement joins at the first try.

**Test.** `test_an_etcd_machine_is_replaced_while_writes_go_on` follows the manual's steps.
