# What must expire, and what need not

A step of 23 GB took 85 s, and the write window is 60 s. One rule, that a write commits within a window of its first piece, served three purposes.

| Purpose | What it needs |
| --- | --- |
| A write commits at most once. | The log remembers its verdict for as long as it would accept the id. Both end at the horizon, wherever that is. |
| No commit names freed pieces. | Members free pieces only behind the horizon, or on the log's verdict. |
| After "outcome unknown", nothing lands more than a window later. | A bound on the age of each **request**. The age of the pieces does not matter. |

So the horizon may wait for any time, and only the write horizon must follow the clock. Tickets had that split already. All writes now use it, and no rule of the log changed. `Horizons` owns both.

| Option | Outcome |
| --- | --- |
| A longer window | It only moves the limit, and weakens the third promise. |
| Holds by age, as for tickets | The prototype. It cut a plain step from 26 to 20 s under a window of 12 s, and let collective steps finish. But it holds a whole window more than the write needs, began only after 5 s whatever the window, and was lost with its committer. |
| Holds by position | Chosen. A hold does nothing until its write is a window old, and keeps nothing older. The age is still sent, for a committer of 0.7.0. |
| Members report their oldest live write | Not built. Each writer would have to show life to every member, and not just to one node. |
| Holds in the log, or sent to every node | Not built. Either multiplies 3,000 ranks' holds. A new committer instead waits half a window, in which every writer tells it three times. |

The first guess was that every election expired all writes. It bars only requests from before the new committer *registered*, which matters after a restart, or in a series of deposals. That rule is needed for the third purpose, and stays.

A fresh date on every request would have kept a rank in doubt for ever after one lost answer, since its newest request never expires. So `WriteDoubt` now forgets a request that was turned down.
