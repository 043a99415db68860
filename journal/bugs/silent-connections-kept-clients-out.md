# Connections that never spoke kept clients out for 30 s

**Found by** a model that looked for the likeliest chance failure of the tests. In 18 of 85 runs, the write in `test_connections_leave_a_node_files_for_its_own_work` took 30 s, which is also the client's timeout.

**Cause.** A node that is short of files closes its idlest connections, but it listed only those that it had welcomed. One that never sent a hello kept its file for the 30 s that a hello may take, and clients and peers were refused meanwhile.

**Fix.** While a node refuses newcomers, each newcomer closes up to two connections that have no hello and have been silent for a second. With room to spare, a slow hello is still awaited, since it may queue behind thousands of others.

**Tests.** `Calls.ConnectionsThatNeverSpeakGiveWayAtTheLimit`, which failed before the fix, and `Calls.ASlowHelloIsAwaitedWhileThereIsRoom`.
