# Following a model's files

**The problem.** Most models cannot be changed, and write netCDF or GRIB. A tester, which was a model, tried to feed Upwell from one. `import --append` refused a history file that had grown, and a file for each step took 3 to 11 s on a busy machine, mostly to start Python and its workers.

**The limit.** An `append` of 17 MB takes about 0.05 s on three local nodes, and reading the record 0.02 s, or 0.1 s if it is deflated. So a process that stays alive has a second to spare, and can spend it on being sure.

## What proves a record finished

No format says so. These were the candidates.

| Sign | Why it proves nothing |
| --- | --- |
| The header counts the record | It does so at the first sync after the record's first cell. With `NC_SHARE` and PnetCDF that is at once. |
| The file is closed, or its lock is free | A killed model closes its files too. Some models open the file for each variable. From another machine nobody sees it, and to try HDF5's lock makes the model's own opening fail. |
| The file has not changed for a while | A killed model is quiet for ever, and a model may wait minutes amid a record. |
| The next record or file has begun | xarray and many tools write one variable after another. Jobs write files side by side. A model that restarts may pass over its half record. |
| No cell is fill | It proves enough, but an ocean has land. |
| **The same cells are fill as in the step before** | Chosen, beside "no cell is fill". A half record has more. |

Where the mask differs, the neighbours decide. A record that has gained cells has a mask that moves, and is taken once the next has begun. One that has only lost cells waits until two neighbours can be compared. If those share a mask that it falls short of, it is half written, and holds up its run.

The price is a wait. A run's first step over land is published with its second. If the mask moves, each step comes one or two late, and the last ones need a plain `--append`. A flag that takes them after a silence would publish a killed model's half record, so there is none.

A GRIB message says where it ends, but nothing says how many make a step. "As many fields as the step before" is wrong for the second step: a forecast's first has no sums, and the second passes through just that set on its way. So the first two steps wait for the next to begin.

## A model that runs again

A rerun may make the file anew, begin another, or write over the old records, as ROMS does. In the last case no fill shows how far it has come, and a record with new temperatures and old salt looks whole. So the old cells play the part of fill. A record is taken once no row of its old step is left, or a later record has new values for those very variables, since a tool may rewrite one variable at a time. Rows that never change from step to step do not count.

Steps are withdrawn only when the first new record is ready. So a rerun with the same values changes nothing, and readers keep the old run meanwhile.

| Where to remember what was taken | Verdict |
| --- | --- |
| A file beside the output | It is lost with the machine, and disagrees with the cluster after a revert. |
| An attribute in the append's commit | Each edit of attributes takes a moment of history. |
| Nowhere, and compare every record at the start | It reads the whole run again. |
| **Nowhere, and compare the last record, and files that are newer than their successors** | Chosen. A rerun that went on has come to the last record, and one that stopped has left its files' times out of order. |

## Measurements

`benchmarks/paths/follow.py --land` times a step of 17 MB, from the model's sync to a waiting reader. It used three nodes and tmpfs, on six cores of a busy machine. Each row has three runs of eight steps.

| The model writes | Medians, in seconds | Worst |
| --- | --- | --- |
| One classic file | 0.27, 0.28, 0.31 | 0.55 |
| One netCDF-4 file | 0.27, 0.29, 0.28 | 0.51 |
| The same, deflated | 0.65, 0.51, 0.62 | 0.81 |
| A netCDF-4 file for each step | 0.27, 0.23, 0.25 | 0.44 |
| A GRIB file for each step | 0.60, 0.57, 0.57 | 1.13 |

A record is read three times: to judge it, to see that it has not changed, and after the next change, to look for a rerun. Two faults showed in the first run. Blocks that cut across the file's chunks inflated each one several times, and deflated steps took 1.31 s. GRIB took 1.03 s, partly since each stored attribute was fetched by itself, and since resting files were parsed again.

Seven models then wrote side by side with the real libraries, syncing at random amid records: classic with `NC_SHARE`, with and without fill, in place, netCDF-4 with and without fill, deflated with chunks of three records, and xarray. Each was killed every few seconds and ran again with other values, and the follower was killed too. None of 836 published steps that were read was half written, and every run ended whole. Reads of the deflated file failed four times, as the model moved its chunks, and were tried again.

A second reading of the rules found four ways to half a record, each of which now has a test that failed first. A variable of bytes has a fill that netCDF does not mask. A file without fill that is written variable by variable has later records, but has not gone on. A rerun of that kind has new values in later records, but not for every variable. And the first of NEMO's or ROMS's tiles passed for the whole grid.

A tester, which was a model, then found a fifth. dask writes a band of all records at once, so that each half record has later ones with the same mask. Later records of one file now prove a loss of cells only if the file was seen to gain records, or a later file has begun. A loss of whole bands that then stays the same is never taken. A run's first file has no step before, so there a missing band waits while a process of this machine has the file open.

A second tester, also a model, ran a week of cycles, and found six more. Each has a test that failed first.

| What happened | Cause | Now |
| --- | --- | --- |
| Half of a rerun's record was published from a deflated file. | A file that shrank was taken to be made anew. HDF5 shortens a file as it moves chunks. | Only other formats count so, and a file that is too short for any record. Records that a file is seen to gain are new. |
| A follower that was killed amid a rerun waited for ever, if one variable came out the same. | All of a file that it found at its start might be old, even what was added later. | The same rule, and a whole record that is added shows that the earlier ones were passed. |
| With a file for each variable and step, new temperatures were published with old salt. | Any new value in a later step's files counted as proof. | All of those files must also be newer than all of this step's. |
| After a recovery or a revert it passed over the steps that were lost. | It never looked at a finished file again. "To lose this memory costs only time" was true, but to keep it was not harmless. | It looks at all files once an array has fewer steps than it had, and at all runs after a recovery. |
| A scalar that changed stopped the run. | The append gave it steps, and the next record then seemed to lack it. | Any variable of the file counts. |
| A copy that is given its size first was published as zeros. | Holes were sought only in files without fill. | A netCDF-4 record also waits while its chunks lie in a hole. |

It also saw a cycle come back that `retain_cycles` had deleted amid a look. A cycle now counts as expired whether or not its group exists, and that is asked before each step.
A look that loses that race may still leave one step, until the next cycle finishes.

## What it cannot know

- Bands that are missing from all records of a run's first file, or beside a mask that moves, if the writer was killed or runs on another machine. They look just like land. Write such a file under another name, and rename it.
  To wait whenever whole rows are missing was considered. It would hold up for ever every finished file of a region with land along one side, which is far commoner.
- A model that writes a record twice, first with other values. The follower publishes the first, and then takes the second for a rerun.
- Half a record in a classic file without fill, if the file system tells no hole there, and the unwritten piece is no whole row, or the step before had rows of zeros too.
- Half a record whose mask moves, if the model passes over it and the unwritten part is not at its end.
- A rerun over records that were never published, since there is nothing to compare them with. Files' times do not tell either: an earlier step's file is also newer when it merely came late.
- Whether a variable that a rerun left as it was has been written again, if the follower saw none of that rerun and the file has not grown. It waits.
- A copy that fills its file with zeros first, on a file system that stores them.
- A variable or field that appears for the first time after the others of its step. It joins as a late variable, from the next step on.
