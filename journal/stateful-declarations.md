# A model of declared datasets

Seven scripts lost data on 0.4.0 because it inferred members and cycles, and [the stateful test](stateful-test.md) had found none of them. Its model
allowed whatever the inference might do, and it had no climatologies or crashed runs. It was also too slow: 879 sequences, where one fault took 600 to show.
[Declarations](declared-datasets.md) replace the inference. This test was written from their six rules, by a model that had not written the code.

## Design

`tests/python/stateful/declared` predicts everything: whether a call is refused, and then every name, length, window, late mark, finished cycle,
published step and dropped step. A sequence has 32 calls on average. Its moves are what users do: ensembles, members that come late or lag, inputs
with their own times, nests, crashed and back-filled cycles, reruns, restarts, replaced variables, renames, restores and a restricted user.

The older test stays, for cells and labels through xarray, C and the commands. It now declares its ensembles and cycles, and no longer excuses a step that a former window might have freed.

| Where the calls go | Processor time of a sequence | Chosen |
| --- | --- | --- |
| Python, on a cluster of two nodes in memory | 160 ms for 22 calls on 0.4.0: 53 in etcd, 46 in the nodes, and the rest in Python. 100,000 would take over four processor-hours. | Yes, for restores, users and the client's own planning |
| A pipe to one `LogMachine`, with `GroupSteps` on its listings | Under 30 ms: 100,000 took 484 s with six workers | Yes, for long runs |
| A second model in C++ | Not built | No: the rules would be written twice |

One model serves both. The pipe has no restores and no users, and plans appends itself.

## What it finds on 0.4.0

The calls that declare were left out, a call that either side refused was skipped, and only losses counted. 348 of 2,000 sequences lost data.

| What went | Sequences | First seed |
| --- | --- | --- |
| A cycle, for one that had not finished | 66 | 4 |
| A cycle that is newer than the one that published | 1 | 8 |
| A cycle, because crashed ones were counted | 9 | 13 |
| Steps that an array's or a member's window was to keep | 74 | 18 |
| Steps of a climatology, inputs or observations | 33 | 22 |
| Steps of a variable that keeps all | 45 | 30 |
| Steps of another array that was to have no window | 77 | 67 |
| A child that is no cycle | 11 | 74 |
| A cycle, in a call on something else | 8 | 168 |
| Steps of a variable that keeps all, after a copy replaced it | 3 | 246 |
| A cycle, for one that had only its inputs | 21 | 281 |

Some of these are what 0.4.0's manual promised, such as a cycle that makes way at the next one's first step. The test has one client at a time, so it cannot find an expiry
that was decided before another commit, and it does not count a follower that hangs.

## What it found in the new rules

Each is fixed, and has a test in `test_joining_and_leaving.py`. The first four freed data, and so did the copy that lost its window.

| Fault | Seed, in the moves of the time |
| --- | --- |
| A variable that moved within its run became late, which could finish its cycle and delete the one before. | 24 |
| A group that was marked as having its own steps took the written ones of a group in it, and its window freed them. Seeds 222 and 266 led to it. | 222 |
| A window did not wait for a member whose variables were all late. | 1140 |
| A cycle's window moved before all its members were there. | 1270 |
| A group that defined a dimension again left the groups in it in a run with two lengths. | 9310 |
| A copy lost its own window if that was as long as its group's. | 12022 |
| A cycle was not judged again when a nest left its run, or when a published variable moved in. | 27144, 1009449 |
| A group's `latest` waited for members that an inner cycle already had. | 1084302 |

## Where the model was wrong, or the rules were silent

The model was changed in these cases, after reading the code. None frees more than the rules allow.

- Lateness is decided once, when a variable joins. A later coordinate does not change it.
- An empty member has no say in its ensemble's dimension. A cycle that is renamed to no cycle keeps its members.
- `finish` on a finished cycle deletes nothing. A restored cycle that is finished does set off an expiry.
- A member that fits the cycles' pattern is one of `count`, even if the cycle also declares it.
- A `drop` may move a window that is due, and a late variable's step may move it only at the next commit.
- A call on a group goes by no members that are declared above that group.

It leaves out an append after a restart, which the older test covers, a second window along another dimension, and expiry within a cycle.

## The upgrade

`tests/stored/0.4.0-datasets.tar.xz` has 24 stories, and what 0.4.0 showed after each of three more turns of their programs. So the test of the upgrade needs no opinion on what
0.4.0 would have kept. Making it showed two holes in the plan, before the code was there. Members by exact name would not have waited for a new or renamed member: 8 steps dropped, against 4.
A variable with its own window would have moved alone: 13 steps, against 5.

A client of 0.4.0 also ran 39 stories before, during and after a rolling upgrade, and on a cluster that stayed at 0.4.0. Its `drop` on a run freed a nest's steps, because it
relies on a mark that level 5 had stopped setting. Level 5 now sets it on groups with their own coordinate, where it changes no run. Marking all such groups would have been simpler,
but that client would then pass over a nest in silence, where it now gets an error. Otherwise it freed more only after an error had refused it a longer window.

## Long runs

The machine was shared, with a load of 50 to 230 on 32 cores. Each row has fresh seeds.

| Code | Calls go to | Sequences | Findings |
| --- | --- | --- | --- |
| 12bc31b9 | The log | 100,000, from 1000000 | 20, of six kinds: two were faults in the table above, and the others the model's |
| 9807c647 | The log | 100,000, from 2000000 | **0**, in 3.2 million calls. Cycles expired in 56,370 of them, and windows dropped steps in 166,226. |
| f9355dbe | The log | 100,000, from 4000000 | **0**, in 3.2 million calls |
| Just after 9807c647 | A cluster | 2,547, from 3000000 | 8, of two kinds, both the model's |
| f9355dbe | A cluster | 1,925, from 5000000 | 1: the model forbade a user to grow a group whose only array it may write |
| f9355dbe | A cluster | 1,390, from 6000000 | 1: the model did not count steps that a resize adds after a restart as withdrawn |
| f9355dbe | The older test | 271, from 7000000 | 1: it did not know that a replaced member keeps its window |
| After those three were mended | A cluster | 2,500, from 8000000 | **0**, in 79,542 calls |

Only the first finding of each kind was read. Restores and restricted users have had about 8,400 fresh sequences, and only the last 2,500 with today's model.
The older test has had no long run since its model was mended.
