# A week of cycles

The tester was a model that wrote none of Upwell. It played a forecasting centre's technical lead, and set up a week of cycles by the manual. It read the code of the follower, the standby, quotas and `/latest` to look for ways to break them. It had begun that reading before its first run, so only the set-up is from the manual alone. Its scripts are on the branch `week-scripts`.

## Method

A week is 28 cycles on real processes, on one busy machine. Each cycle has eight model runs, which know nothing of Upwell and start in any order. Four `upwell import --follow` take their files, as a user of high priority.

| Feed | Files | Kept |
| --- | --- | --- |
| An ensemble of three | GRIB from ecCodes, a file for each step, each message written in two pieces | 4 cycles |
| An ocean ensemble of three, with land | One growing netCDF-4 file, deflated in one member | 3 cycles |
| Waves | One growing classic file | 5 cycles |
| An analysis | A classic file for each time, with every seventh late | A window of 8 steps |

A run has five steps of 48 by 96 cells, and syncs amid its records. A fifth of the runs are killed amid a record, and restart from an earlier step with other values. The netCDF models then write over their old records, or make the file anew. Some runs are repeated after they have ended, and three cycles have a file of garbage.

In each cycle two followers are killed, and in most a node or a member of etcd is killed or paused. A bulletin is overwritten each cycle. Drops and deletes are reverted 17 times. A user of low priority writes until its quota refuses, and then deletes and purges.

The first site is lost amid the 13th cycle. It is either killed, or only cut off, and then goes on importing, deletes a forecast and purges. The second site takes over, and after the 21st cycle the centre goes back. With a standby in a directory, the sites come from `upwell up`. With one in S3, which is moto, they are deployed with `upwell init` and TLS.

A checker reads every published cell, again and again, each time from a snapshot. A step must equal what one run of its model had finished writing, and no old step may follow a new one. After each cycle, all that is kept must equal the files, as netCDF and ecCodes read them. xarray, zarr-python, CDO, ncdump and R's ncdf4 read through `/latest`, and their cells are checked too. The checker caught all of five planted violations. It takes seconds to go round, so it can miss a state that is shorter.

## Results

| Commit | Standby | The first site | Steps checked | Take-over | Wrong |
| --- | --- | --- | --- | --- | --- |
| a765bce7 | Directory | The script failed at the take-over | 11,474 | | An old step after a new one (find 1) |
| a765bce7 | S3 | Killed | 27,716 | 6.5 s | The same (find 5) |
| a765bce7 | Directory | Cut off | 25,854 | 3.4 s | The same (find 5) |
| 46ec7cf8, the first with quotas | Directory | Killed | 32,926 | 3.2 s | R read zeros twice (find 2), and two expired cycles came back (find 9) |
| b89e74d1, after the fixes | S3 | Cut off | 26,841 | 4.8 s | An expired cycle came back with no steps (find 9). The week ended after 21 cycles, just after the way back, since another cluster had taken one of its ports. |
| b89e74d1, after the fixes | Directory | Killed | 28,210 | 2.4 s | Nothing |

At the loss, the standby was 1 to 27 s behind. Every cell of its moment was right, and the users, declarations, snapshots and history came along. A first site that still ran did no harm. Going back lost nothing.

## Finds

Each has a script that failed, and passed without its trigger. The last column is as of b89e74d1, and [the follower's page](../following.md) has its fixes.

| | What happened | Now |
| --- | --- | --- |
| 1 | A restarted model wrote over a deflated netCDF-4 file, and half a record was published. | Its script passes. |
| 2 | R and ncdump read zeros if a run's first step arrived as they opened it. | The opening is refused. |
| 3 | With a file for each variable and step, a rerun's steps mixed both runs. | Its script passes. |
| 4 | A copy that was given its size first was published as zeros. | Its script passes. |
| 5 | A model restarted over steps that were not yet published, and both runs were published as one, until it had rewritten them. | **Open**, and a known issue. |
| 6 | A follower that ran through a recovery or a revert passed over steps for good. | Its script passes. |
| 7 | Once a scalar had changed, no later file was taken. | Its script passes. |
| 8 | A follower that was killed amid a rerun never finished it, if one variable came out the same. | Its script passes. |
| 9 | An expired cycle came back in part. The script showed this race in 2 of 15 tries. | **Open.** The race is narrower, but a week showed it again. |
| 10 | An import that a quota refused stayed charged, under a name that its user could not find. | It stays charged, and the error says what to delete. |
| 11 | A rerun made each step's netCDF-4 file anew under its name, and one variable came out the same. Its last step stayed withdrawn. This was run once, after the fixes. | **Open.** |

## What the manual lacked

These are mended:

- The second site's credentials come from `init --keep-access`. `upwell up --take-over` refuses a directory that has a copy of them, and needs a new one for the way back too.
- `/window` exists only for OPeNDAP.
- `set-cycles` needs a group, which no command creates. So one uses Python, or waits for the follower.
- A user may not delete `.staging`, but only its own group in there.

These are not:

- A follower takes a correction of published cells for a rerun when it next starts, and puts the file's values back.
- A corrected file amid a series withdraws all later steps, and they stay withdrawn when the model goes on.
- A run's first step cannot come late, even with an interval, though the follower's message recommends one.
- `upwell standby` takes a place that is not empty, even one inside the cluster's own archive. It deleted nothing there.
- After a way back that lost nothing, `recover --dir --take-over` listed the old disks' writes as not restored.
- At a loopback address, `UPWELL_CREDENTIALS` is passed over if it is for another cluster than the one that `upwell up` started there. So four commands ran as the admin of the cluster that had taken the port. That is meant, and the manual now says so.
- After `close`, `standby --wait` may still say that the standby is behind.

## Installs, and release 0.6.0

A plain `pip install` of a Git URL at a765bce7, with three extras, no pinned versions and no cache, took 16 minutes on six busy cores. It ran the main job at its size `demo` with no wrong read. It also ran a week of nine cycles, with a standby in S3 and a site that was cut off, and nothing was wrong. pip 23.2 wants `git+file://localhost/` for a local URL with extras. The tester built no wheel, since `tests/install` runs the main job from four of them.

The whole programs of 0.6.0's manual ran unchanged against this release, and so did ten of its fragments of Python, and its examples in C, C++ and Fortran with MPI. The fragment that needs PyTorch and the loose shell commands were not run.

Release 0.6.0 then filled a cluster with its manual's programs, an import, an attached file, a layout and a write that was only in the journals. All 199 arrays and groups, counting those of snapshots and history, were the same under this release, and again after a take-over. So were the 71 of its backup.

## Not tried

Separate machines, a real S3, a shared network file system, delay between the sites, and steps of a real size. No speed was measured, so neither the second for a step of 17 MB nor the reserve for high priority was checked. A cut that leaves a directory's standby out of reach was not made: there the first site kept its access throughout.
