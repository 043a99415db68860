# A smaller tree

A review of 0.6.0 found much that was hard to find or was there twice. The tests of Python lay in one folder, the journal held
15,000 lines of scripts, and `src/etcd` read what `etcdctl` printed. This entry says what became of each, and what was left alone.

## The testers' scripts

An earlier pass had deleted the scripts whose bugs' entries name a test. 160 scripts of finds were left, beside checkers and
their libraries. All are in commit `5317a989`. We matched them to tests by their names and by the bugs' entries, and read
the doubtful ones. We also ran the 145 that need no separate machines, mounts or older release. 134 passed.

| The other eleven | Why |
| --- | --- |
| One | A wrong answer that had never been fixed: [weights of another version](bugs/weights-of-another-version.md). |
| One | [A needless refusal](bugs/new-guards-refuse-too-much.md) that was fixed for only one of its three cases. It is now a known issue. |
| Two | Known issues, with their expected failures. |
| Two | They found nothing wrong, but did not wait for a collective write that is now refused, which fails the program. |
| Four | They expect a rule that has since changed on purpose: the order of times, the emptying of a withdrawn step, means that wait for their cells, and which time a series takes. |
| One | It takes NaN in an export for a number, because netCDF4 does not mask it. |

The guess that every find had been dealt with was wrong, and only running the scripts showed it. Three more fixes had no test,
and now have one: a doubled slash in a backup's address, a time that a recovery has lost, and an overwrite of a restored array.

The checkers went too. `tests/faults`, `stateful` and `routes` are of the same kinds, but we did not compare them case by case.

## Calling etcd

To start, rejoin or replace a member took about twenty kinds of `etcdctl` call, whose output was read by regular expressions and
by splitting at commas. [A warning in that output](bugs/older-etcd-removes-a-member.md) had once been taken for a value.

| Option | Verdict |
| --- | --- |
| `EtcdClient`, which the log uses | It sends a slow request to a second member too. A change of members must be sent once, and a hash must come from the member that was asked. |
| One call that fails at once if the port is closed | Callers lengthen their timeout with each attempt, and would reach the longest before a member listens. Not built. |
| `EtcdCalls`, on the same gRPC client | Chosen. Like `etcdctl`, it makes new connections, waits for a member until its timeout, and then sends once. |

It is not smaller: 260 more lines, a quarter of them declarations of messages. In return the answers have types, and Upwell needs only the program `etcd`.

| `upwell up` with two nodes, five runs in turn at a load of 120 | With `etcdctl` | With calls |
| --- | --- | --- |
| First start, seconds | 1.05 to 1.39 | 1.06 to 1.20 |
| Its processor-seconds, without the servers' | 0.15 to 0.16 | 0.07 to 0.09 |
| Later start, seconds | 1.03 to 1.63 | 0.99 to 1.22 |
| Its processor-seconds | 0.23 to 0.26 | 0.09 to 0.11 |

The fault tests had put a script in the place of `etcdctl`, to stop a member after each call or to fail chosen calls. They now preload
`tests/cluster/etcd_steps.c`, which runs the same scripts when a call is logged. So the product has no hook for them, beyond those two
lines of debugging output, which `SPDLOG_LEVEL=debug` turns on. The test of a warning from `etcdctl` went with its cause.

## Tests and benchmarks

`tests/python` has a folder for each subject, with the same 4,959 tests collected before and after. Helpers that were the same are written once.
Several files keep a `new_run` of their own, since their shapes, types or chunks are what they test.

The suites `ensemble` and `real_step` are the clients of rows of the scorecard, and moved to `benchmarks/driver`. `distant_s3` went, since the rows `s3/*`
time write-back and cold reads too. Those cap the archive's rate, so nothing now times an uncapped distant S3 through a cluster.

## Left alone

- **Two replayers in Python.** `replay.py` gives each client a thread, so that it can drive the peers. `driver.spread` gives each a process, on several
  machines. They share their records and figures, but check and pace their reads differently, so one loop for both would change what the rows measure.
- **Export and mirror** already write Zarr's documents and chunks through `_files/zarr_target.py`. An export is not a mirror's first update,
  because a mirror gives integers a marker for their gaps, and an export must keep their type.
- **Copied code.** A search for runs of six equal lines found only declarations and signatures in `src` and `python`.
