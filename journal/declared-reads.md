# Declared reads: where the last tenth of a percent goes

**Problem.** Through a snapshot's stream, `forecast` stalled 0.14% against the peer's 0.09%. The target is half
the peer's.

Waits were sorted by their place in the job. `forecast`, `small`, seed 7, in the Python driver on 4 cores of a
busy machine. The last three columns leave out the ranks and their readers, whose bursts swamp 4 cores.

| Share of the jobs' time, % | Before, with ranks | After, run 1 | After, run 2 | The peer |
| --- | --- | --- | --- | --- |
| First reads over 15 ms, mostly from the archive | 0.067 | 0.025 | 0.024 | 0.021 |
| Other first reads (median, ms) | 0.066 (4.2) | 0.024 (1.1) | 0.030 (1.4) | 0.014 (0.8) |
| Later reads (median, µs) | 0.072 (23) | 0.022 (10) | 0.027 (12) | 0.026 (16) |
| All | 0.21 | 0.070 | 0.082 | 0.061 |

**Choices** (625b92e).

- The first block queued among the 15 that were fetched with it. It now goes alone, and Python declares it
  before resolving the other keys.
- After a pause of 80 ms the processor's caches are cold, and any call into the client costs 20 to 50 µs. A
  snapshot's blocks need no check, so Python takes up to 8 in one call.

**The target is out of reach this way.** A third of the peer's stall is first reads from the archive, which no
declaration precedes, and most of a later read's 10 µs is probably the driver's own timing. The peer also starts
its reads ahead outside the timed call.

**Not tried.** A warm first block takes 0.8 ms against a plain read's 0.5. Taking a snapshot's cells directly
from a node's memory would save perhaps 0.005% on one machine, but the window would have to show which
snapshots are still held.
