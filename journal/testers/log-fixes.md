# The nodes' copy of the log, and answers that wait for a witness

The scripts are in `journal/testers/log-fixes` of commit `5317a989`.

The tester was a model. It tested 28131685 for about 30 minutes, above all 80b21f53, on a very busy machine.

All three finds are regressions: the code from before these fixes does not show them. They were not run on 0.5.0.
Each script gave 1 at least twice, and 0 with `control`. Its docstring has the cause.

## Finds, worst first

| Script | What happens | Trigger | Promises |
| --- | --- | --- | --- |
| moved_node_starts_on_a_half_mended_log | Reads are stale, three nodes drop an acknowledged write, and `status` calls the data safe. Before, all nodes stopped. | A node dies just before a power cut, and boots first with a new address. etcd has gone back, for which one old disk under a site's own etcd is enough. | B1, B4, B6, B15 |
| reads_starve_behind_a_slow_pulse | Reading a chunk that others write, or opening an idle group, fails after 30 s, while writes succeed. This is the likeliest. | One of three machines is down, and archive requests take 700 ms. With 300 ms, one call took 46 s. | W14, R12 |
| new_machine_spoils_a_restored_cluster | The restored cells raise `DataLoss` or `Unavailable`. After a restart the nodes wait. | A whole cluster is put back to a copy, and a node that joined since keeps its directory. | B15 |

## What held

| Checker | Extent | Result |
| --- | --- | --- |
| `checker_put_back.py`, seeds 1, 2, 3, 5 and 7 | 44 rounds on two to five machines, 8 of them with three copies | No wrong cell. Seeds 5 and 7 also had a late node and an appender, and no append was lost or doubled. Seeds 1 and 2 ended early on slips of the script, which are mended. |
| `checker_ways_back.py` | A lagging member, one backup restored twice, and a copy of etcd from ten flushes earlier | It held. It does not confirm that the log was trimmed meanwhile. |
| `checker_reads_without_witnesses.py` | Four restarts of the committer | It held. |
| `promises/checker_site.py snapshots 12 240` | 4 rounds, 19,016 calls | It held, and no call failed. |
| `promises/checker_site.py upgrade 7 400` | 16 rounds, 31,005 calls | The same. |
| `checker_succession.py 71 3 240` | 13 faults | It held. |
| `checker_machines.py --defaults --old`, seed 704 | A whole upgrade: 16 faults and steps, 106,113 calls, 20,791 by clients of 0.5.0 | It held, and no call failed. |
| The same, seed 702 | 13 faults and steps, 70,325 calls | No violation, but the run stopped early. It drained the last old node and started it anew on 0.5.0, which is rightly refused. One outcome was unknown, and not all violations could be planted. |
| `checker_machines.py --defaults`, seed 703, with old, full and damaged disks | 9 faults, 62,280 calls | No violation. Fifteen calls failed in a power cut of everything. The run counts as failed, since a paused node ended by SIGHUP, at the time when the tester's shell ended. |

## Leads

1. A late node deletes its whole disk cache, also blocks that are the last copy of a damaged pack.
2. A node that wakes from a pause may also append to a log that is half put back, above all while the archive is away.
3. A node that never rejoined may put its abandoned batches back, if etcd later returns from a still older copy.
4. A full disk leaves gaps in the kept batches, and so does catching up on over 8 MiB of log. Nothing reports them.
5. `recover --from-etcd`, and a running node that finds the log shorter, still advise recovering from the archive. Starting the nodes again would often lose nothing.
6. These were not tried: S3, a former member that stands in (28131685 was only read), clusters with relays, and putting back a very long log.
