# A credit that fills the link

## The problem

On 64 machines the real step took 85 s, where bare TCP took 17, and the nodes were half idle. [A node's credit](write-grants.md) grew only
while whole messages arrived within 20 ms of the round trip. So it took a stalled host for a full link, and stayed at 4 MiB.

## The design

The credit now shrinks only if the link shows a queue, or if messages have slowed each other down. The kernel is asked for a receive window
that holds a whole message. A user's machines take turns, and each one's messages keep their order.
