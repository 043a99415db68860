# Members and cycles are declared

## The problem

Release 0.4.0 inferred which inner groups shared a group's steps, and which children were cycles, from lengths, names and
dates. It freed data on the result. That caused 27 of this journal's 250 bugs, and each fix made room for another: four patches to
`MayReplace` in one day each left a case. Nine scripts by testers, which were models, still lost data or hung in plain use. One stored
twelve monthly climatologies beside the cycles, and five were deleted as old cycles. In another, a new cycle's inputs alone deleted
the only forecast.

No such rule can be right, since the same bytes can be a member or a climatology. Dates are also cells, which the log cannot read. So a client
read them, decided, and committed later, and an expiry could outlive the reason for it.

## The choice

Users say what they mean, and the log decides from the catalog alone. [Forecast cycles](../docs/cycles.md) has the six rules. `api/joining.cpp`,
`api/cycles.cpp` and `_xarray/ordering.py` are gone, and last existed at 5582a8c8. The rules of level 4 lie in `src/log/level4`, for replay and for the conversion.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where are declarations kept? | As attributes of the group, set by one edit that the log checks | A new kind of entry would have needed its own history, listings, backups and restores. Attributes have all four. |
| Is an array's run stored? | It is found by walking up to the nearest coordinate or mark. The log sets a mark wherever that walk would otherwise change. | The sketch stored a run in each array. Listings, snapshots and clients of 0.4.0 already understand the mark, and one function then serves the log and the client (`log/cover.h`). |
| Does rule 1 refuse for every dimension? | Only for the steps. For another dimension, an inner group of another length gets the mark. | A nest's `lat` is rarely its parent's, and netCDF lets an inner group define a dimension again with no coordinate. Refusing would have broken imports and freed nothing less. |
| Is a window worked out at each publish? | Each array stores its number of steps and the id of the group that it moves with. | Working it out needs the members' patterns and every array's attributes, to find the labels, on the node's one deciding thread. The stored id also lets the conversion keep each old window exactly. |
| Is "finished" stored? | Yes, by the log, which judges a cycle only when an array of it crosses the declared number of steps, or its parts change. | Clients would have needed the rule a second time, on listings. Expiry would have walked every kept cycle. |
| How does a cycle know its members? | The log copies the rule's patterns to the cycle. | Reading the parent fails for a user who may read one cycle, and in a snapshot of one. |
| Which matcher? | Our own, of 60 lines, fuzzed and compared with `fnmatch` | `fnmatch` depends on the locale and on the C library, and a verdict of the log must be the same on every node for ever. |
| Is a cycle that is filled in late spared? | No. If it is older than the N newest finished ones, the commit that finishes it deletes it. One that would be deleted by the commit that names it is refused. | 0.4.0 spared it until the next cycle, which buys a few hours. At first I deleted it in every case, so an import succeeded and then found nothing, and a slip in a rename would have destroyed a cycle. |
| What does `order=` declare? | The steps, but only while the group has no `time` | A mask with `order="lat"` that was made first would have turned `retain(3)` into freeing its rows. |

One guess remains, and it only refuses: a lone array that is ordered by something like `member` frees nothing unless the dimension is named.

## The upgrade

The conversion reads no cells. Three things in the first plan would have freed steps that 0.4.0 kept.

- **Old clients name each array.** Their `retain` on a group is one `Retain` for each array. Read as "the array's own window", each would have moved
  alone, and no longer waited for the slowest member. So a new client sets `is_own`, and an edit without it shares the nearest window as before.
- **Members by exact name leave out a newcomer.** A tester measured it from the rules alone: with a lagging `m2` made after the upgrade, `m0` lost 8 of 10
  steps, where 0.4.0 dropped 4. A window with inferred members now stands still while an undeclared run lies beside them, and `status` says so.
- **0.4.0 compared dates before it freed by index.** Its calls covered a climatology beside the members, and the cycles of a forecast, but `retain` and `drop` refused them.
  Converted to plain members, they would have been freed. So inferred members must be confirmed before a first `retain`, or a `drop` by index.

A live rolling upgrade with 0.4.0's client then found a fourth. That client goes by the marks that level 4 set on nests, and level 5 sets none where a group has its own coordinate. So its
`drop` on a run took a new nest along. Setting the marks again would have kept the inference alive, so the log refuses an old client's drop that no one group covers.

## What the model found

[The stateful test](stateful-declarations.md) was written from the six rules by a model that had not written the code. Its first run found four losses in the new
rules, all where parts come, go or move. The worst was my own shortcut from level 4, "late arrays do not hold a window back unless all are late", which is wrong once a window
spans several runs.

A second tester, also a model, used files, xarray and the command line, and reported 17 finds, five of them losses.

- Members that share the ensemble's `time` were one run, so one that started later was late and nothing waited for it. Lateness now goes by the member (`Cover::PacesOf`).
- `mode="w"` on a member forgot its `retain(None)`. Times that the group named as a coordinate after `retain` stayed under the window. Both are fixed.
- `--dry-run` had its own copy of the window's rule, and was wrong within an hour of the rule's first fix. It now puts a copy of the catalog through the log's code
  (`client/catalog/freeing.cpp`), so it also serves `set-members`, `set-cycles` and `finish`.
- A netCDF file with a dimension `time` but no coordinate joined the run that it was imported into, whose window freed it. I first took that for rule 1.
  But the file says where its dimension is defined, so its root is now marked like its inner groups.
- Two follow from the rules, and the manual says so. A dataset from xarray or Zarr with no `time` of its own joins the run that it is stored in. And whatever a
  cycle has in its own run counts as its forecast, inputs too. No rule can tell these from a nest and a forecast without guessing.
- A run of 0.4.0's manual whose nest has its own `time`, and is written by index, no longer covers the nest, with no error. The same bytes are a climatology in a run, so the changelog names it.

## The scripts of the old bugs

Seven of the nine scripts that showed the guesses needed `set_members` or `set_cycles`, and pass with those calls added. The script of the stale expiry no longer
reaches its race, since the deletion is in the finishing commit. The project's test holds that commit back as a ticket instead.
