# Reads starved behind a slow pulse

**Found** by a tester, which was a model, on real processes. It came with [the wait for witnesses](unwitnessed-commit-was-seen.md#readers), and was never released.

**How it showed.** One of three machines was down, the archive took 1 s for each request, and 24 clients wrote. Every write was acknowledged. But reads of a written chunk, and the opening of any group, failed after 30 s.

**Cause.** `WitnessGate` dropped an answer after `failure_timeout`. The client asked again, and the new answer showed a newer commit, which needed the next pulse.

**Fix.** An answer waits as its commit does, until it is witnessed or the archive is found to be away. A node that is cut off from the log gives up after a minute.
The client needed no change, since it waits for a node that answers its probes.

**Left.** Opening a group still waits for the commits that were under way anywhere in the catalog. In one run of the tester's script, reads and openings took up to 13 s, and writes up to 21 s. None failed.

**Test.** `UnwitnessedWrite.StarvesNoReaderWhilePulsesAreSlow`.
