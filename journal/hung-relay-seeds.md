# Why the story of a hung relay fails with some other seeds

`LargeCluster.ARelayThatHangsIsExpelledAloneAndItsGroupReadsOn` wants each of 60 reads to take under 20 ms, which shows that no lease was lost.
With seeds 1 to 60 it failed 6 times. Each time the read was right, and took 25 to 27 ms. That is a client's least patience with a node.
The messages of one seed of each kind were traced, and the causes below are read from those and the code.

| Seeds | The slow read | Why |
| --- | --- | --- |
| 2, 17, 24, 53 | The first | The owner answers at once, but no sentry does: the client has picked the hung node. After 25 ms it asks the owner again, for an answer that needs no sentry. |
| 11, 33 | The one that meets the expulsion | The sentry has seen the expulsion, and the owner, behind the hung relay, has not. So the client asks again, the owner waits for a barrier, and after 25 ms the other member answers. |

Both are the planned way around a silent node, and neither is a bug. The story's limit leaves no room for that patience, but it
holds for its own seed, so the story is unchanged.
