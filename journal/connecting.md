# Connecting a crowd

## The problem

When 3,000 ranks and 1,500 jobs started together on 64 nodes, 809 failed to connect to 0.3.0, and 12,000 processes exhausted a node's
20,000 open files. Each process greeted every node, so a rank opened about 83 connections. A handshake costs a node 0.5 ms, and a
process whose seed was late dialled another every 100 ms, which made all seeds later. The least that a process needs is a seed, and
the two members or one owner of its cells: 2.7 connections on average. At that rate three seeds need 0.75 s for 4,500 handshakes.

## Options

These trials had 1,500 processes and 16 nodes on one machine.

| Variant | All open, s | Connections each | Files on a node |
| --- | --- | --- | --- |
| 0.3.0 | 10.5 | 20.8 | 1,746 |
| No greeting | 4.5 | 4.0 | 269 |
| **And one seed at a time** | 2.8 | 2.8 | 270 |

An agent on each client machine would share connections too. It was not built, since it is one more process to run, and only 8 to 29%
of a machine's bytes are read twice.

## The design

| Rule | Why |
| --- | --- |
| A process connects to a node when it first needs it. | The price is a handshake in its first read from each node. |
| The next seed is asked after 100 ms only if the machine does not take the connection. Otherwise it gets 2 s, and each later one twice as long. | A kernel that accepts shows a node that is busy or paused, and not one that is gone. |
| A node that is short of files closes two idle connections for each new one. | A timer would close connections that cost nothing, and their owners would shake hands again. |
| A probe goes by a connection that is open, and any byte counts as life. | A late call used to open new connections, which added to the load. |
| The map comes by a standing call. | Late calls polled it every 150 ms. |
| A process has [one budget](../src/client/cluster/retry_budget.h) for second tries: 3% of its timely answers, never refunded, and nothing while three nodes are late. | A second try helps against one sick node, and only harms in a crowd. |
| Failures carry a cause, in the place of an answer's unused method. | Five places compared the text of messages. |

Only the first two were measured by themselves, in the trials above.

## Measurements

With 64 nodes on separate machines, 4,500 processes started and no call failed. The nodes counted about 1,300 refused connections in
each trial. The counter took in every connection that ended before its hello, as one to a spare seed does when the first has answered.
That is the likely cause, and it now counts only refusals.

On one shared machine of 32 cores, whose load average reached 420 during the run, row `crowd/connect` missed every bound on time: all
were open after 43.8 s, the first step took 56.7 s, and 426 processes failed or were not done in time. No node was taken out, and none
had more than 1,077 files open. There were 12.5 connections for each process, counting those between nodes. Row `crowd/256-nodes` was not run.

At a load average of about 75, 1,500 processes whose three seeds shared one core with seven busy loops were all open after 2.9 s. None
failed, each opened 2.9 connections, and the median node had 260 files open. In row `crowd/newcomer` a new process had its first 2 MB
after 20 ms, against a target of 25. It opened 16.7 connections where 5 would do, and the cause was not sought.

## What went wrong

The first version with causes gave a wrong answer in the simulator. One function reworded a failure and dropped its cause, so a reader
whose node had found an attached file changed asked another node, which had never seen the old cells.
