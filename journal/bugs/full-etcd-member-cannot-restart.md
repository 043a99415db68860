# While etcd was full, a member that restarted never came back

**Found** in the work on 0.4.0 by a tester, which was a model, as it followed the manual's way back from a full etcd.

**How it showed.** The member copied its directory aside, said that the others had been put back, and waited for ever. And once the nodes had been
restarted too, `status` began with "The data is safe" while no node served anything.

**Cause.** Raft commits an append even if etcd then refuses it for its quota. The member took such an entry for a write that the others lacked.
`status` counted the seats of the nodes' earlier runs, since something answered at their addresses and the log could not expel them.

**Fix.** The batch that would follow the others' last is not protected if they have the alarm on, or the member's own log shows that it was on. The log
alone would not do, since etcd purges old entries. A node that is no member says so, and `status` counts it as down. It costs nothing.

**Test.** `test_the_way_back_from_a_full_etcd_works`.
