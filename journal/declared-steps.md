# A run declares its steps when it is made, and readers ask which show

## The problem

A review of 0.6.0 counted eight places that guessed whether a dimension's name means time, with five different lists of words. It also found three kinds of sets of steps, and four copies of which cells are stale.
So readers disagreed. A run along `n` that had published nothing was refused by `published=True`, shown as empty at `/published`, and shown half written by a mirror.

## Who declares

| Option | For | Against |
| --- | --- | --- |
| Only `steps=`, `order=` and the like, as before | Nothing new | The usual model, which makes its arrays empty and grows them, declares nothing. |
| The client treats a likely dimension as `order=` | No change to the log | A likely dimension would cancel one that a program named, and outrank an ensemble's members. Both break programs of 0.6.0. |
| A mark on each array | Lone arrays get one too | Every copy and comparison of attributes would have to pass over it. |
| **The log notes on the group what its arrays were made with** | One place for every client and way in, old clients too | It needs level 7, and its rule is then fixed. |

`IsMadeWithSteps` is that rule: the array is empty along its ordering dimension, as along an unlimited one, or that dimension is a time by its name or its dates. The note counts last, after all that a program says. Arrays that disagree declare nothing.
We first let windows and cycles use the note too. An old test then showed `retain` freeing the members of an array that was made empty along `member`. So whatever frees data still needs a dimension that a program has named.

We first meant to let `step`, `date` and `lead` declare too. Static fields have such dimensions, so that would be a guess. So these weaker signs only refuse: a reader of a group that has declared nothing, and a window on a lone array.
They cannot go, since the datasets and snapshots of earlier releases have no note. `SignInName` is now the only list of words.

## A group that has declared nothing

A program that writes half a step of `zeta(n, x)`, and one that writes the wet rows of `depth(y, x)`, send the very same requests. No reader can tell them apart.

| Choice | The run | The depth |
| --- | --- | --- |
| Show it, as 0.6.0 did | Shown unfinished | Right |
| Leave it out | Right | Missing, with no word |
| **Refuse, and name the array** | Right | Refused until its other rows are written |

The refusal had been tried before, and undone because a depth stopped a mirror. We took it again, since a wrong answer is worse, the remedy is one line, and a mirror that follows just waits. A group that holds cycles is exempt: its own arrays are static by that declaration.
At first any array with cells in every row passed, so a run that was made at its full length showed its last step half written. That row must now be whole too, as far as the log's count of its cells tells.
An array that is written whole and has no sign of steps is static by definition: its requests are those of a finished depth.

A mirror also refuses a run that only the note declares, while it has cells and has published none. To show it as empty would hide a static table that was grown by hand.

## What Python asks

`api/shown_steps.h` answers for datasets, exports, mirrors, views and the server, in `RangeSet`s. The mirror's ledger stores the same lists of edges as before. The server lost its own rule, by which a group whose variables share an ordering dimension showed no step until it published. We first gave that rule to `published=True` too, and a tester, which was a model, then got a static field with no rows and no error. It now holds only while the group has no cells.

## Members' clocks

The review advised going by time alone. That would publish a mean at noon a step after the state at midnight, and the last mean never, where the manual of 0.6.0 promises the index. So one exception stays: a member with one step for each of the run's, and none of its times.
Its harm was that stored times passed for computed means. Such a step is now published only once it is written, and otherwise goes with the run's next. `unpublish` and `drop` use the exception only if both have written and published equally far.

The tester then showed that a member's step from before a restart passed for written, and came back beside the run's new state. A run that has begun its step anew now publishes only what its members have written again.

Means that lack only their last step look exactly like ROMS's means between its states, where the mean after a state belongs to the next. Both go by time. That can delay a step, and never shows a wrong one.

Two refusals stay, because times cannot tell:

- A nest that has no time yet may start later or be slow. Passing over it [hid a slow member's steps](bugs/publish-skipped-a-members-step.md).
- A member with fewer steps than its cycle may be coarser or behind. To finish the cycle would delete the one before it on a guess.

## The best series of a cycle with means

A time had to be in all of a cycle's runs, so daily means at noon left the series empty. Taking every member's time [had failed before](bugs/best-of-nests-was-empty.md), as it added each hour of a finer nest.
Now only runs that share no time, and have passed between each other's, show the times of both.

## Size

The review expected to save 800 lines. Python lost 151, and `_runs.py` went from 189 to 34. But C++ gained 575: the readers' rule moved there with its bindings, and the declaration and the fixes for members are new.
