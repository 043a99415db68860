# Claiming a destination

**Problem.** Exports and mirrors had four ways to keep a rival out: a lock on a file, a lock on a directory, a folder for each export, and in S3 nothing, or only
the mirror's ledger. Testers, which were models, made two exports to one place in S3 both succeed with mixed cells. They did the same on a file system whose locks hold only
within a machine. NFS never sends a directory's lock to its server.

**Options.** None was timed.

| Option | Why not, or why |
| --- | --- |
| Locks, with a test of the file system | A lock that succeeds proves nothing, and S3 has none. |
| A claim that is never taken over | A job that is killed and started on another machine would need a person. |
| The newest always takes over | Its rival's requests are still on their way, and a retry would kill a healthy export. |
| Only a condition on each put in S3 | It does not stop a late put of a chunk that the new owner leaves alone, nor a late deletion. |
| A claim that is renewed, and taken over only from the dead or the long silent | Chosen. |

**Design.** `_files/claiming.py` needs one conditional change: a rename in a directory, or a conditional put in S3. On the holder's own machine a rival looks at the
process, so it takes over from a dead one at once, and never from one that a signal has stopped. Elsewhere it watches for 30 seconds. The holder begins no write more than 10 seconds after a renewal.
No two clocks are compared. An export to a directory does not depend on these times at all, since the new owner renames the work folder.

**What is left.** A write that has begun cannot be called back. If its machine is paused for over 30 seconds just then, and a rival on another machine takes over, it may land on the rival's work. In S3 a put [has a condition](bugs/late-put-left-an-old-chunk.md), which stops most. The
writer notices when it wakes. A mirror then has the next update compare all chunks, and an export makes the store an unfinished one. If it is killed in between, what it [has announced](bugs/late-put-left-an-old-chunk.md) tells its successor. A mirror in a directory is shut out for good.

**Cost.** Four small requests for each export or update in S3, and two more each second. An export needs conditional writes there. A run after a crash on another machine waits for 30 seconds. No real NFS or Lustre was tried.
