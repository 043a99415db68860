# An old connection deleted an array of another cluster

**Found by** a tester, which was a model, on 0.3.0 (`old_handle_deletes_in_another_cluster`).

**How it showed.** A site founded a new cluster with the same addresses and credentials. A job that was still running read and deleted the new arrays by name.

**Cause.** The client compared clusters only when it was given a map, and a request by name needs none.

**Fix.** A client names its cluster, with its life and era, in the hello of each connection. The node applies the rule that the client applied to maps, which is now
`CheckSameCluster`, and refuses before any request runs. That also covers a cluster that was restored to an earlier time, and a node that is left from before a recovery.

**Cost.** About 20 bytes for each connection. A client or a node of 0.3.0 makes no such check.

**Test.** `test_an_old_connection_neither_reads_nor_changes_a_new_cluster_at_its_address`.
