# Leads

The models that fixed the bugs of 0.5.0 left these suspicions, mostly from reading. Each tester's own are in its `NOTES.md`. Some have since become [known issues](../../README.md#known-issues).

## Machines and etcd

- Mismatch 5 (etcd 3.5.1 to 3.5.19, then 3.6) and mismatch 9 (a refused append counts for `reach`) are neither reproduced nor mended. Mismatches 7, 8 and 11 are mended by reading, with no test.
- While a stand-in is one of only two running members, writes stall (the set-up of the stand-in script, 5 runs of 9). Likely cause: nodes need two members after a failed call, and cannot reach the stand-in.
- The first founder starts just as the second draws a token; a site's own etcd with an old disk and a paused node; a new or long-gone node as the third bookmark (no test); the same damage in two members' last batch; a clone of a machine that never ran this release, with a stale /etc/hosts.
- Copies and bookmarks go by `machine` alone, while `status` also joins kernels.

## Steps

- `latest`, `wait` and windows count indices, also with a finer nest (the manual says so).
- One append of many steps that begins among expired times and ends past them may leave withdrawn times out of order.
- `python -m stateful cells 5005` reports "it is not as it was, after revert", on 0.5.0 too (14 of 88 seeds; I read only 5005). There the harness is wrong: the attribute edit in `_by_hand` (making.py) takes a moment amid its call, and `Undoer.follow` expects the state before the whole call.

## The archive

- History is still off in one test each of scrub_test, last_copy_test and lost_manifests_test.
- Row 46 is as it was: lost cells that only history holds are listed, and fail `flush`, until `purge`. Rows 44, 45 and 48 were not attempted; 45, 46 and 48 have no xfail test.
- A root sent ahead of its checkpoint has views that nothing records (journal/bug-repair-after-freeing.md).
- In a full archive, history that shares its packs with live cells is not compacted until write-back goes on.
- test_a_large_source_gets_checksums_that_last[refresh-netcdf] failed once under load (old, right cells after `evict`).

## History

- `forget_through` (the archive's room) is not cut into slices: ending 500,000 former entries at once on big nodes may stop them for seconds.
- Users' snapshots in a top-level name count towards its weight when history gives way for memory.
- A group with long history that is renamed over one with none has none.
- `FindReadable` is linear in an array's number of reverts.
- C++ callers of `FindMoment` that get no moment must search again after their snapshot, as Python does.

## Files

- After one damaged chunk, the rest of that array gets checksums only in the background.
- The guard follows no symlink in the path of an array that the caller may not read, and knows no other cluster's or backup's sources.
- xarray does not mask the gaps of a mirrored int64 array with values over 2^53.
- Icechunk replaces its branch's file before that can be synced.

## The guard of sources

- From reading, not run: linked chunks are not spared from a mirror (`Plan.touches` matches arrays), nor for arrays hidden from the exporting user.
- The guard lists the folders of all attached local Zarr arrays. This was not timed.

## Reading

- The long run of `python -m stateful readers 100 2000` was not repeated after its finds were dealt with (only seeds 103 to 111 were), and two of its three `InvalidArgument` findings were counted but not looked at.
- `run.unpublish(k)` goes by index for a nest of ONE step whose time is none of the run's (`MemberClock::GoesByIndex` takes it for means); the manual says by time. The `readers` suite does not draw restarts where a member shares no time with its run.
- A dask worker shuts down if it is sent a task whose array has just been deleted (unpickling the handle raises).
- dask dataframes made from a dataset were not tried (no pyarrow here), nor was dask 2025.5 itself.

## Writing

- Times in float32 days that lie months from their epoch miss their second, and match only times from the same epoch. A dataset of 0.5.0 has no note that its times came from float32, so exact times do not match them (times from such files do).
- A ticket whose values have labels is not compared with first labels that another commit stores before the ticket commits.
- `Group.append` and assignments of xarray values do not compare the value's own `flag_meanings`.
- Not looked at: the leads of clients/NOTES.md (`mode="w"` on an inner group; `mode="a"` with other bounds; an append of only missing text).
- First labels that are classic netCDF text, or not named after their dimension, are not compared between parts.

## The server

- `export --view` and `xr.open_dataset(view=, snapshot=)` do not heed `Listing.lacks_moved`, so they leave out a moved cycle in silence, under right labels.
- An inner public group that declares nothing, whose steps run along a dimension not named like a time, shows whole until its first publication.
- A public read of a half-written field without steps (a mask written in two commits) still ends the address.
- Until level 6, every opening of an address makes a commit.

## Notaries and reductions

- No tester has tried the new rules of the notaries or of old disks. The checker of etcd's succession was not run again after the heirs' rule.
- The committer cannot see a notary that only clients fail to reach, or one that is deaf while the committer serves no reads.
- Two commits within one reduction, of which the second puts the first's attributes back, would pass unseen.

## Restarts under a window

- A rerun that starts over one interval before the expired period has its times out of order, and a counter's labels can repeat among withdrawn steps.
- Two rounds of fixes in `src/api/append.cpp` each left or caused a bug. Placing an append among expired steps wants one simpler rule.

## The testers' scripts for 0.5.0

At `50447b41`, 121 of their 130 scripts passed. One failed: the writes of many chunks. The other eight stopped with an error of their own, and so showed nothing.

| Scripts | Why they stop | What was run in their place |
| --- | --- | --- |
| `snapshot_of_one_machine…`, `stand_in_with_an_old_disk…` | They reach their time limit. The first waits for a write that is acknowledged with no pulse. | Copies that cut the power at once pass. The second's set-up failed in 5 of 9 runs. |
| `paused_notaries_declared_dead…` | It waits for `status` to advise `--dead`. | A copy that does not wait passes. |
| `damaged_leader_of_etcd…` | It asserts that the damaged member still leads. | It passed in an earlier run. |
| `ensemble_of_the_old_release…`, `time_before_the_upgrade…`, `rename_ends_an_own_retain…` | They wait for level 5. | Copies that wait for level 6 pass. |
| `two_mpich_launches…` | MPICH was not installed. | Only the project's tests of that kind. |
