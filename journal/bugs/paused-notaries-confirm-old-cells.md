# Two paused notaries confirmed old cells

**Found by** a tester, which was a model, on real processes of 0.5.0. The manual admitted it, while the README said that the promises rest on no clock.

**How it showed.** Two of the three notaries' machines were paused with their clocks. They were then declared dead, cloned, or outlived by `recover`, and a write was
acknowledged. When they woke, they confirmed the cells from before it: 8 of 8 reads were stale. `status` had advised the `--dead`.

**Cause.** A reader made do with two of three notaries, and words about two of three let a write go on. So the one notary that had the note was never asked.
`--dead` was also logged as a proof, like a planned stop.

## The fix

A read needs every seat, so a note needs only one. Words count only once the panel has faded, and `--dead` is logged as a word.
[The protocol](../../docs/internals/protocol.md#notaries) has the rules, and `Notes::Tally::Suffices` is their one copy. The design came from a model's review. We added these:

- **Old readers.** A client of 0.5.0 takes two of three, which is unsafe once a note may reach only one. The card's fields have new numbers, so it sees no panel, and asks the nodes.
  Padding the card with seats that never answer would have kept it quick, but is code only for old programs.
- **Old nodes** read the panel from the log. So a note needs half of a panel that was seated below level 6, and the committer seats a new one when the level rises.
- **A successor** has the notary's port on the same kernel, but a clone with memory has that too. One successor counts once the panel has faded. If every seat has one they count at
  once, as after a kill of all nodes.
- **A notary that is deaf or slow** would now send all reads through barriers for good. The committer then asks each seat once a second, and unseats one that alone fails three times.
  It cannot see a notary that only clients fail to reach.

## What we did not build

The design also had a reader distrust a panel after some seconds of silence by its own clock. That gains nothing: the reader then asks a node, which may be one of the woken ones,
and that node asks the same panel.

## What went wrong

We first asked for a word about every seat, as the design does, and gave three copies three seats. An older checker of etcd's succession then stuck twice: after a power cut from which one seat's machine
did not return, overwrites and windows waited for an operator. That is an ordinary fault, and 0.5.0 got over it. So the heirs of most seats also do, while they answer, and three copies keep five seats.
An operator's word must still cover every seat. The price was that [two clones of three paused machines](clones-passed-for-reboots.md) were as bad as three.

The design did not foresee that the scenarios bound a read at 10 ms while a notary fails. They gave 100 ms beside a slow notary, and 343 ms when the committer lost power, since the barrier went to that same machine.
We kept the bounds. A reader waits only briefly for a last seat, and a node whose missing seat is the committer's takes its barriers straight to etcd. A fixed wait then failed `BusyOwner`, where
a barrier is slower than any notary, so the wait grows with the last barrier's time. Asking the seats every second broke the count of a read's messages, so the committer asks only while its own reads go unanswered.

## What is left

All seats are paused with stopped clocks, or cloned with their memory, and all are declared dead or outlived by `recover`, or replaced by clones. No rule can mend that, unless a cluster may stop for good.

Let S be all whom a read asks, and take two runs. In the first, nothing happens, and the read must succeed. In the second, S and the reader stand still with their clocks while an overwrite is acknowledged, and later messages to them are slow.
They have the same states, clocks and messages in both, so the read succeeds in the second too, and is stale. The overwrite must therefore never be acknowledged.
But the others cannot tell that run from one in which S is destroyed, and the word about it is true. So a safe cluster would take no overwrite ever again once S is lost, and `recover` could not exist.

This holds for any S. We had written that a barrier for each read excludes it, at 30 times the main job's wait. That only makes S a majority of etcd, which `recover` or clones outlive in the same way.

Clones of whole disks at the same addresses are the same case, with a reboot as the word. Asking for the heirs of all seats, and not half, would only raise the number of clones from two to three.
We had built that, and an ordinary power cut then needed an operator, as told above. A reader could also demand a barrier after a silence by its own clock. That spares only readers who were not paused, and was not built.

`WholePanel.FalseWordsAboutAll…` and `WholePanel.ClonesOfWholeDisks…` are expected to fail. [Two later rules](../clocks-and-clones.md) narrow both cases.

## What it cost

The main job [waits about 8% longer](../cost-of-the-fixes.md) with all of the release's fixes. While a seat is silent, each read takes a barrier, which in the simulator is under 10 ms. Clients of 0.5.0 ask the nodes about every read.
The scripts of the clones and of `recover` pass. That of `--dead` waits for `status` to advise it, which it no longer does while one seat answers. A copy that waits 6 s in its place gave 8 right reads of 8.

**Tests.** `Notaries.TwoWhoseClocksStoodStill…` and `tests/scenarios/lost_panel_test.cpp`. The planted bugs `hear-most-notaries` and `take-one-word` put the old rules back, and those stories then fail.
The model in `tests/model` has both too.
