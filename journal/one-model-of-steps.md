# One model of steps

**The problem.** A dropped step could never hold cells again, but a model may restart from among the steps that its window has freed, and with other output times.
So appends had to know about windows. Three rounds of patches tried, and each left bugs that testers, which were models, then found.

| Attempt | What went wrong |
| --- | --- |
| 0.5.0 gave each append the next index, and discarded the cells of freed steps | New times were acknowledged and [lost](bugs/restart-discarded-new-times.md). |
| 0.6.0 judged by an "expired period", with cases for its start, for batches, for counters and for going back | [Times came out of order](bugs/restarts-under-a-window.md), and members with other windows got other indices. |
| An expired step stood for all times up to its own, and appends passed over it | Batches dragged early times past their steps, counters repeated, and members that appended apart shifted. Runs without dates needed a guess at their clock, which took a wall clock for the model's. A restore lost the mark of what had expired, and WRF's files were refused once their `Times` had expired. |

The third passed a random test of 140 seeds, and still left seven known issues. The test had taken over the design's excuse, that some acknowledged steps need not be stored.

Two more faults had the same root, that nobody owned the meaning of a restart. A late time went to the end, where a window then freed newer ones for it. And a step that was written again in part kept the old run's other cells.

## The options

| Option | Verdict |
| --- | --- |
| Place as for any run, and let each array leave out what it has freed | It needs no new rule in the log. But a rerun with coarser output, or from another date, stores nothing until its index passes the old window. That is 0.5.0's loss again. |
| Let `unpublish` bring back and clear all later steps at once | A long series has more freed chunks than one commit may clear. It also empties steps that the user may want to publish again. |
| Let the client clear a step before it writes | Ranks race to clear each other's tiles, and a writer with an old view of the array does not know of the restart. |
| Only refuse to publish a step that is partly written again | The log knows that a step was written, but not which cells. So that works between variables, and not within one. |
| Let the first write empty the step in all of the run's variables | It needs no refusal, and was built first. A tester then lost forcing that was stored ahead in the same group, and a track's latitudes. Nothing tells a model's input from its old output. |
| A table of labels in the log | The log could then check each place. Irregular labels would take room in the catalog, and the guarantees did not need it. Not built. |
| **The first write to a withdrawn step begins it anew, in the log** | Chosen. |

## The design

`Renewal` applies that rule from level 7 on. `unpublish` marks its steps as superseded. A variable's first write to one clears it, in the same commit. That write also marks the step as *mixed* in the run's variables that still have old cells there, and no commit may publish a mixed step.
If the step had been dropped, it comes back, by the path that `revert` had opened. A window frees it again later, like any other step.

So placing needs no window. `PlaceSteps` is a pure function of the labels and of which steps are withdrawn. Python, C, Fortran, files and upserts all come to it through `GroupSteps::Append`, and the simulator calls it too.
The mark `expired`, the cutting of writes in the client, the moving of runs together and the guessed clocks are gone.

The mark comes from the client that unpublishes. A client of 0.6.0 sets none, so its program keeps the cells that its manual promised.

The code did not shrink as a whole. `append.cpp` went from 682 lines to 460, but with its clocks and `PlaceSteps` it has 912, against 864, since it now also keeps times in order. `Renewal` adds 353.

## A second `unpublish`

The first design let every `unpublish` supersede its steps. So a slow rank's own call made its first write erase a quick rank's tile, which had been acknowledged. A model that crashes again before it publishes sends the very same calls, and needs that erasure.

| Option | Ranks that each unpublish | A second crash |
| --- | --- | --- |
| Supersede again | A tile is lost. | Right |
| Ignore the second call, as 0.6.0 did | Right | The step may mix two reruns. |
| Refuse the second call, or the next write by index | An error | An error at every start, until somebody changes the program. 0.6.0's manual has such programs. |
| Tell them apart by connection or by time | A guess, since a rank may be slower than a restart | |
| **Keep the cells, and mark the step as mixed until all of it is written again** | No cell is lost. `publish` is refused, and names the remedy. | Right with no change, if the rerun writes the whole step. Otherwise `publish` is refused. |

It applies only if nothing has been published since the last restart. After that the ranks have met, so a further call is a restart, and the half-written step of an ordinary crash is emptied as before.

To know when thousands of tiles have covered a step, the log could list the boxes that are left, but each write would then copy that list. A count of cells would take a tile that is written twice for two.
So it keeps one number for the step: the sum, over the boxes, of the product of the differences between hashes of their edges. That is the number of the whole step just if each cell was written once, in any order.
Tiles that overlap or skip the land leave the step mixed, until one write covers it.

A stored mark also closed a hole. The first check looked only at what one commit published, so a variable that was published by itself, before or after the rerun's write beside it, let old cells show beside new ones.

A tester, which was a model, then found seven ways round this rule. Each now has a test in `test_reruns.py`, which failed first.

| Find | Cause | Fix |
| --- | --- | --- |
| A slow rank's `resize` erased a late variable's tile. | The append spared doubted steps of other variables only. | It spares them all. |
| A variable made between the two calls lost its tile. | It had no mark of the first. | It takes its run's. |
| A late variable mixed two plain restarts. | It never publishes, so its first restart never ended. | The run's publish ends it. |
| Three ways to publish two reruns together | A write to a doubted step did not begin that step for the run's other variables, and late ones that are ordered otherwise were not checked. | Its first write does, and they are. |
| The refusal's remedy, `keep_cells`, kept the old cells of all later steps too. | It took off every mark. | At a doubted step it vouches for that step, and puts later ones in doubt. |

The first form of these fixes was wrong in four ways, which the same tester showed within minutes. A late variable's spared cells were published by a `resize`. Later steps stayed superseded under `keep_cells`, so a correction emptied them.
A newcomer in an inner group was missed, and an unwritten late variable held up the model. Those have tests too.

**A random test** followed, `test_random_reruns.py`. To copy the rule into a model would have copied its holes. So the model knows only which cells are older than a restart, and checks that none of the present run is lost, that no shown step has
old cells beside new ones, and that both remedies of a refusal work. Its first 400 seeds found one hole in two of them, and the search for its cause found two more. All were an append's dealings with late variables.

| Find | Cause | Fix |
| --- | --- | --- |
| A `resize` erased a late variable's tile of the present run. | The model's write had withheld it, and the append took "not written again" for "old". | It empties only what is superseded, if the run has marks. |
| An append erased late forcing that `keep_cells` had kept. | The same | The same |
| A `resize` let cells show that were derived before the rerun. | It took the step for the late variable, so that the model's write could not withhold it. | A step that has cells stays withdrawn. |

After those fixes, 500 seeds of 30 moves passed, with drops, tickets and inner groups added. Before that, the model had to be taught two limits that are listed below. It has no windows, members or collective writes.

The common cause is that a restart belongs to the run, while its marks are kept for each array. One table of steps for each run would end this kind.

## A variable that is ordered otherwise

It has no published or withdrawn steps along its run's dimension, so a rerun that wrote part of it kept the rest. To empty it with the model's first write would lose inputs again. So the marks are now kept by axis, and a group's `unpublish` sets them along the run's dimension.
They end when the run's variables have all published the step. A late one cannot withhold cells along that axis, so the model's first write empties it, as an append does for any late variable.

## What a job has read

A job may read a step, before the restart or while it is withdrawn, and store a late variable from it after the rerun. We asked whether the client could carry the generation that it had read. It cannot do so unasked.

Let one process read the old step, and another write the late variable after the rerun. If they are two of dask's workers, or two programs with a file between them, the result is stale. If they are a viewer and the model's own diagnostics, it is right.
Both send the same requests, but for the values of cells, and the writing client has read nothing in either. So any rule treats them alike, and one that refuses the first refuses every late write to a step that was ever restarted.

A rule for one connection alone would be a guess too. A model that reads its old state and then writes diagnostics from memory makes the same calls as the stale job. A mark on the values fails sooner, since NumPy's arithmetic drops it.

So the job must say what it relies on, and a ticket does that already. It prepares one that publishes its step, reads with `published=True`, and commits the ticket with its result. A restart after the ticket refuses the commit.
After an earlier one, the read gives only what has been published again. We had advised `published=True` alone, which misses a job that reads just before the restart.

## A step that comes late

Times stay in order, so a late step was refused, and a feed that skipped one had lost it for good. Members that skipped different ones also fell out of step, since an ensemble goes by index.

| Option | Verdict |
| --- | --- |
| Insert the step, and move the later ones | Every index that a reader holds would change its meaning. |
| Store it at the end, and sort on reading | That was 0.6.0. A window then freed newer steps for it. |
| Keep the gap as withdrawn steps, which an append takes already | It needs no new rule for placing. But each gap would count as a restart, which refuses tickets, ends served addresses and takes a moment of history. |
| **Keep it as unwritten steps that have their times** | Chosen. It is what a `resize` with times makes, so readers, windows and cycles needed no change, and the log has no new rule. |

`LabelsOfGap` says which times an append skips, and `PlaceSteps` gives a gap to the append that has its time. The simulator calls both. A time between two steps is refused, since otherwise no rule could say where the next gap's times lie. A run still begins with its first append, so a step that is earlier than that has no place.

## Choices at the edges

- **A step that nobody has written since comes back whole when it is published.** It mixes nothing, and it is how a mistaken `unpublish` is undone.
- **A late variable's write begins no step for the others.** It may have been worked out from the old step. If it comes before the model's first write, nothing tells which step it was meant for. Emptying it was tried first, and failed three tests of cells that must survive. Its cells now stay, but are withheld until the variable publishes or writes them again.
- **New `units` begin another run only if all steps are withdrawn already.** The other order, units and then `unpublish(0)`, had also counted under a window, so that the first appends were stored. That emptied the cells of a mere correction, and is no longer needed.
- **The second time of a run sets its direction,** since adjoint models run backwards. An upsert is for feeds, so there an earlier second time is late, as it is wherever a window would free the first at once.
- **Only dates must stay in order,** and only if they date each step. Members' numbers and observations come in any order. Under a window anything that has been in order must stay so, since the order then decides what is freed.
- **A run that is out of order already goes on after its latest time,** not its last. At first a withdrawn step could always be taken by its own time, for the sake of such runs. The property test showed that this lets a late time in after any restart with other times.

## Limits

- While a cluster is still at level 6, a write to a freed step raises `Dropped`, and a step keeps the cells that are not written again.
- A slow rank's `unpublish` that comes after the step has been published again is a restart like any other, and empties it. A step that is published before all ranks have written was not whole.
- A variable that is published by itself before the rerun has written anything there keeps its old cells. That says what `keep_cells` says, and leaves the state of a restart that never covered it.
- A late variable that is made after the `unpublish` has no withdrawn steps, so what it gets before the rerun is not withheld.
