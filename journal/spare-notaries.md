# Spare notaries: a read waits for the quickest three

## The problem

A read that trusts no clock takes one round trip to [the notaries](notaries.md), and that is its limit. On 114 separate machines the mean read took three times the bare trip, and
at four times the pace the main job collapsed, with most nodes idle. Each of the three seats got 3.3 questions for each read, and 14% of the reads gave up on them and went to the nodes.

The code showed four causes.

1. A read needed every seat, so it took the slowest of three trips, and waited for each lost datagram.
2. The round trip was estimated as nearly the least that had been seen. After twice that, the question went to all seats again, and a process that had no estimate yet repeated it after 1, 2 and 4 ms. So late seats got more work.
3. A reader gave up on a last seat after three round trips, just when the answer to its second try was due. It then asked about four nodes, and each of those asked the same late seats.
4. Every read of the cluster went to the same three machines, which also ran etcd.

## The options

| Option | Verdict |
| --- | --- |
| Only ask again sooner | Our first plan. It helps against loss, and makes the second cause worse. The run on separate machines came in time to show that. |
| A reader needs two of three | That was 0.5.0, where [two paused notaries confirmed old cells](bugs/paused-notaries-confirm-old-cells.md). |
| A reader needs one of many | The fewest datagrams. But one paused machine and one false word would give a stale read, and each seat's failure would hold up overwrites. |
| Groups of seats, each with readers of its own | As safe as what we built, and more failures would be outlasted. It needs groups in the log, and rules for mending them. |
| The reader races the nodes against a late panel | Lateness would make more work, and a node's answer may overwrite the cells that the panel then confirms. |
| **Any three seats of a larger panel are a bench** | Built. |

A note must do for every bench what it did for the old panel, by the same function. So the old proof holds for whichever bench a reader hears, words and heirs included.
A stale read still takes three stopped clocks and false words, and overwrites still outlast two failed seats. The node draws the seats on each reader's card, so the client chooses nothing,
and one of 0.6.0 gets a random bench with no spares.

## What each change gains

The machine's host stole so much time that real processes gave tails of 100 ms with no loss at all. So these figures are from the simulator, which has the real client and nodes.
100 readers hold cells of four chunks, on 8 nodes, with a round trip of 2 ms. The uneven network adds a log-normal delay to each question, with a median of 1.4 ms and a 99th centile of 36,
which is near what the separate machines had. It gave 0.6.0's symptoms at the first try: 2.6 questions for each seat, and 10% of reads at the nodes.
In the overload, 64 nodes have 800 reads a second, and a datagram costs a seat 1 ms.

Each cell has the mean and the 99th centile of a read in ms, and the datagrams that the seats got for it. It is the worst of three seeds.

| Design | Even | 0.5% lost | Uneven | Overload |
| --- | --- | --- | --- | --- |
| The start | 1.98, 2.1, 3.0 | 2.06, 5.9, 3.2 | 8.1, 29, 7.8 | 188, 408, 25 |
| Three seats, with more patience and fewer repeats | 1.98, 2.1, 3.0 | 2.03, 4.9, 3.0 | 7.5, 21, 3.5 | 226, 409, 19 |
| And two spares | 1.92, 2.0, 5.0 | 1.92, 2.0, 5.0 | 3.8, 11, 5.0 | 6.5, 15, 5.0 |
| And a seat for every four nodes | The same | The same | The same | 5.0, 12, 5.0 |

Patience alone does not prevent the collapse, so a panel without spares can still have it. With 16 seats and one seed, the mean was 5.3 ms at 1,500 reads a second, 9.5 at 2,900 and 23 at 3,200, which is all that such seats can answer.
No read took a barrier. On 114 separate machines, in one run each, the stall at the usual pace fell from 0.89% to 0.29%, where a bare trip comes to 0.28%. [That table](where-the-time-goes.md) has the rest.

TCP now sends a lost packet again after 20 ms, and not 200. That was not timed by itself, and nor was the move away from etcd's machines.

## What it costs

- A read sends five datagrams where it sent three. A cluster on one machine has no spares, since all of its seats are late together.
- An overwrite waits for all seats but one, as before, but there are up to 16.
- The failure of any seat changes the panel, and readers must then check the cells that they hold with the nodes. More seats make that more frequent.
- The old panel sat on etcd's machines, so whatever took it had stopped all changes anyway. Now the loss of any three seats together, or of two in a power cut, needs `upwell drain --dead` before overwrites go on.
  With three copies it takes five, or three. Both are beyond the promises, and `status` names the nodes.

## The check

The Spin model has panels of four with one and two spares, and two more planted bugs. `SpareNotaries.*` runs each story with all ten benches of five seats, and the simulator's seeds draw the number of spares.
The older stories, which need to know every seat, run on a panel of one bench, as a cluster of three machines has.

With the new draws, seed 360 told a story in which no notary had a part. The archive lost its pulse and other objects, and all nodes crashed with two disks in doubt. They then rightly waited for `trust_log_through`,
which the simulated operator never gave. It now does, but only after such damage, and only if the nodes say that they wait to start.

## What stays open

**A stall of etcd's disks stops all reads after 5 s.** A notary falls silent then, since it cannot tell the stall from a cut behind which its panel is dismissed, or the cluster recovered. These options were only reasoned about.

| Option | Why not yet |
| --- | --- |
| Fade after 25 s | Overwrites and windows would wait that long after each power cut, and so must every `recover`. |
| Ask each member of etcd what it has applied | Such a read waits for the member's own sync, as far as we know etcd. |
| Go on while the archive's pulse is unchanged, and count a dismissal from the next pulse | `recover --from` uses another archive, which the old notaries never see. |
| Go on while most nodes say that they have seen no dismissal, and count a dismissal from when most have | The best that we found. It needs new messages, and `recover` must still outwait the longest such time. |

**A first read takes four round trips in a row,** for TCP, TLS, the request and the node's question, and waits for the slowest of its nodes. A reader that had a card from the start could put the question itself, and save one.

**For a named user, a node asks the notaries about each guess,** since a revoked user's client could skip its own check. That is about four more questions for each read, which the larger panel now shares.
