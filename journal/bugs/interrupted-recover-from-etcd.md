# An interrupted `recover --from-etcd` refused its rerun

**Found** by a tester, which was a model.

**How it showed.** The rerun said that etcd held a log already, although that was only a part.

**Cause.** The log is copied batch by batch, and the command took only an empty etcd.

**Fix.** It goes on if etcd has the same snapshot as the source, and its last batch is the source's. It costs nothing.

**Test.** `test_the_steps_for_many_machines_work_beside_a_new_etcd_with_the_same_ids`.
