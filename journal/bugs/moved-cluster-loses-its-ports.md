# A moved cluster lost its ports

**Found by** CI, under load. `test_a_stopped_cluster_keeps_its_data_and_settings_when_moved` failed with "Address already in use".

**Cause.** `upwell up` reserves ports with links to the cluster's directory. After a move they dangled for good, so a new cluster could be given those ports whenever the moved one was not listening.

**Fix.** `up` renews the reservations before it starts anything. A cluster that is founded between the move and that `up` can still take a port, since nothing tells a moved directory from a deleted one.

**Test.** `test_a_moved_cluster_keeps_its_ports_from_new_ones`.
