# A handle's copy knew nothing of its cluster but the address that was typed

**Found by** two testers, which were models: `open_dataset_dies_with_its_first_node`, `server_dies_with_its_first_node` and `pickled_handle_outlasts_a_restore`.

**How it showed.** When the one node that a user had named was killed, the handle went on, but its copies on new dask workers failed, and so did new callers of `upwell serve`.
After a restore the handle was refused, but a copy read the older cells unawares.

**Cause.** A copy, and the server for each new token, connected as a new client would.

**Fix.** A pickle carries up to eight nodes from different racks and machines, the cluster's id, life and era, and how far the handle has seen the log. If the typed address is
unavailable, those nodes are tried. A copy is then judged as the handle would be: by a node if the life has changed, and by the log's position. The server
keeps the nodes that it saw when it started. It takes any life of that cluster, since it must go on after a restore.

**Options.** Comparing lives in the client would also refuse a copy after a recovery that the handle outlasts. Dialling all nodes from the start would save the wait, but a copy in the
handle's own process would no longer share its connections.

**Cost.** A pickle grows by the addresses. While the typed address is away, a new process or token first waits for it: a second if it refuses, four if its machine is silent, and up
to 30 if the node is paused. Unpickling asks the cluster once more if the handle has seen more of the log than this process.

**Test.** `tests/cluster/test_copied_handles.py`.
