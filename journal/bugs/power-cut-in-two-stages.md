# After a power cut in two stages, overwrites waited for an operator

**Found** by a tester, which was a model. [The new rule for notaries](paused-notaries-confirm-old-cells.md) had caused it, and 0.5.0 passed.

**How it showed.** One of three machines lost power a few seconds before the others, which seated a panel of two. One of those two stayed away, and no overwrite committed again.

**Cause.** Heirs counted only for more than half of the seats, which of two is both.

**Fix.** Half is enough, once the panel has faded. With three or five seats nothing changes. With two, both must still be paused with their clocks before one clone can do harm.

**Tests.** `PanelOfTwo.*`. The planted bug `wait-for-all-heirs` shows that the story of three seats needs the rule too.
