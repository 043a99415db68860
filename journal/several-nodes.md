# Several nodes on a machine

With reads of 128 KiB, one thread did 94% of a node's work, however many cores the machine had.

| Option | Why not, or why |
| --- | --- |
| Several loops under one member | The journal, the caches and the fair shares would have to be split. Estimated at 2,500 lines, and not built. |
| Reads served off the loop | Threads would share intents and leases, which the simulator cannot run. Not built. |
| Several processes under a supervisor | Needs restarts, and signals that arrive once although systemd and Slurm send them to every process. Not built. |
| **Several nodes in one process** | A node already reaches the world only through its runtime, so each gets a thread and a runtime. They share the worker threads, one pid and one fate. |

The log had to learn of machines first. It demands two machines of a shard's members exactly when the shard's homes are
on two, which needs no count of the cluster. The simulator then found a hole in the other half of that argument: a founder
that was down when the homes were chosen left both homes on one machine. Homes are now chosen only among nodes that span
two machines, if the cluster does.

A machine is known by its host's name. The kernel's boot id would also join containers, but it changes at a reboot, and a
cluster on one machine would seem to have two until its last node had started.

Only a machine's first node founds the cluster or joins during an upgrade. So `founders` still counts machines, whatever
their cores, and no second node appears before the log keeps copies apart. A directory that has run keeps its number of
nodes, so an upgrade opens no new port.

Each node has a copy of the catalog and a connection from each client, which is why the default stops at 256 nodes in all.
`benchmarks/paths/all_cores.py` measures the gain. In one run on 32 cores, 16 nodes served 12.4 times the 0.47 GB/s of one
core. Two builds ran beside part of it.
