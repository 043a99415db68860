# Notaries with a longer timeout confirmed old cells

**Found** by a tester, which was a model.

**How it showed.** Three seats had a `failure_timeout` of 60 s. They were cut off with a reader, and mistakenly declared dead. An overwrite was acknowledged 7 s later, and a later read gave the old cells.

**Cause.** A notary faded after half of its own timeout. The committer waited by its own setting, and `recover` for a fixed 7 s.

**Fix.** A notary fades after 5 s, whatever is set. The committer's wait and that of `recover` are tied to that constant. To put each seat's time into its offer would not have helped `recover`, which has no log. So that notaries keep answering, a node passes a barrier at least once a second.

We then read every use of a setting for the same mistake.

| Rule | Finding |
| --- | --- |
| A node that was out of touch for two timeouts checks the archive before it believes etcd. | The others go on after their own timeout. With 60 s, a node that was paused for 15 s served a log that had been put back. Its setting now counts only up to 5 s. |
| Heartbeats come eight times in a timeout. | No wrong answer, but a node with 60 s was expelled every 12 s. The committer's answer now names its timeout, and the shorter one sets the pace. |
| A write of unknown outcome lands within `write_window` or never. | The committer spends half of its own window, and the reader's node half of its own. So it holds for the longest, as the manual now says. |
| A start leaves out a machine that is long gone. | The timeouts only put that off. The log decides. |
| Leases of 0.4.0, and the clients' settings | The log has a lease's length. We found no rule that rests on a client's setting. |

**Cost.** A cluster with a timeout above 8 s passes more barriers, and one above 10 s loses its notaries sooner when etcd stalls. A notary of 0.7.0 still fades by its setting, so keep the timeouts equal until the upgrade is over.
`recover --from` a backup does not wait for the old panel, which is safe if the old etcd has been gone for 6 s.

**Tests.** `WholePanel.SeatsWithALongerTimeout…` and `OldLogAndPause.NorDoesOneWhoseTimeoutIsLonger…`.
