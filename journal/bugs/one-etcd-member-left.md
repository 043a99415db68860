# Writes were lost although one member of etcd still had them

**Found** on 0.3.0 by a tester, which was a model, among the limits that the manual admitted (row 36).

**How it showed.** With two members' disks lost, only `recover` was left, which drops every write since the last checkpoint.

**Cause.** Nothing could start etcd from one member. `--force-new-cluster` had been ruled out, since it cuts the log at what
that member knew to be committed.

**Fix.** `recover --from-etcd DIR` copies the directory, appends a record that commits its whole log, forces that copy to run
alone, and copies Upwell's log from it into the new etcd. The copy trusts no peer, because it calls its old peers as it starts,
and the new etcd has their addresses and ids. If the member had lagged, the nodes' bookmarks say so.

**Cost.** One option, and Upwell now writes one kind of record of etcd's own format.

**Tests.** `tests/cluster/test_etcd_salvage.py`. All three fail if the appended record is left out.

**What remains.** If all three disks are lost, the order of the later writes is gone with them.
