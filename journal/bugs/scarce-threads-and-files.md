# A client aborted, and nodes failed, for want of threads or files

**Found by** testers, which were models, in 0.5.0.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Under a limit on address space, a write ended the program with SIGABRT. | `ThreadPool::Submit` let the exception of a thread that could not start into a coroutine. | The threads that exist do the work, or else the caller. That alone let threads take the room of the cells, so a pool adds one only while 512 MiB of addresses are free, and 128 more for each that it has. |
| With 400 jobs and 256 open files, nodes said that their disks had failed, and were expelled. | Connections took every descriptor, so the journal could not open its next file. | A node keeps a quarter of its limit for itself, up to 2,048, and half as much again for its peers. |
| 256 reading threads left a program no file of its own. | Each got a socket for the notaries, which no budget counted. | Those take a 24th of the limit at most, out of the budget. Other threads ask through a lane. |

We first took the askers' sockets off the top of the budget. The budget's test showed that a loop then had no room for each of 320 nodes.

**Cost.** Under a limit of 1,024 files a node takes 640 descriptors' worth of clients, where it took all.

**Left.** A limit too small for the cells themselves still ends the program, at a failed allocation. The third fix has only the tester's script, since how many threads ask at once is a matter of chance.

**Tests.** `tests/cluster/test_scarce_resources.py`. Both fail on 0.5.0.
