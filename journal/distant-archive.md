# Loading from an archive at any latency

**Problem.** Loads had been tuned at 20 ms. One sweep of small chunks got 40 MiB/s at 200 ms, sixteen got 11% of the
rate at 2 s, quick answers followed by the usual latency shut the window for a minute, and 1% of slow requests stalled
sweeps by 14 to 36%. The roofline is the lesser of the archive's rate and the bytes in flight over the latency.

| Cause | Change |
| --- | --- |
| A sweep had at most 64 loads under way | It may have twice the scheduler's window |
| A directory had 32 threads for reads | Up to 1,024, started as the window needs them |
| A prefetch reserved three times its chunk while it waited | It reserves its block, and the image's memory only when that has come |
| Only second layouts merged neighbours | All prefetches do |
| A longer latency passed for a queue, until 32 loads in a row had been late | A trial, below |
| A stuck request was waited for | It is sent again, for at most 4% more requests. Where that has helped, the lead allows for it. |

## Latency or a queue

An answer that takes eight times the unqueued time shuts the window to one load. If a queue was the cause, every node
that feeds it does the same, and the next request is much quicker. If that one is as late, the store has become
slower: the node forgets the old latency, and opens the window to what keeps the old rate. Any timely answer ends the
trial, so a tail costs nothing. The figures are shares of the modelled store in `load_scheduler_test.cpp`.

| Tried | Result |
| --- | --- |
| Begin a trial at four times the unqueued time | Users who go past the window began trials, and a user with one thread got 23 to 28% for the 34 to 46% that it has |
| Judge by the delay that the window uses, which allows for the node's own lag | On a busy machine 2 ms to 200 ms began no trial, and jobs stalled 11% where the steady figure is 0.03% |
| Wait for three late answers first | The loads that replaced the first two cost another round trip |
| No trial among rivals if the window is nearly shut | Two users got 2% of a store that went to 2 s; now about 70%, counting the trial |
| Open a nearly shut window only by degrees | The nodes that opened at once starved that one: 34 to 57% |

## Opening, and staying open

Doubling the first window took 22 s at a latency of 2 s, so beyond half a second it grows fourfold. At 20 ms the same
haste made guesses cost a saturated, noisy archive 12% where 5% is allowed, because the first latencies were measured
behind a queue.

One sweep got 73 to 92% of the rate at 200 ms, because its own queue made the archive look full, and a full archive
gets only the surest guesses. A sweep now keeps its part of the window, up to a quarter of the reads that it has made.

Sixteen short sweeps of 2 MiB chunks get 72 to 81% at 2 s. Two nodes of 1 GiB may have 224 MiB in flight, which is
hardly more than the 200 that the rate needs, and the opening takes a third of such a sweep.

**Unsolved:** a store that slows down too little for a trial is 80 to 94% full, over eight seeds. The nodes that
raise their estimate least are starved by the rest. Raising it to three quarters of the delay, not three fifths, gave
93 to 95%, but made guesses cost a saturated archive more.
