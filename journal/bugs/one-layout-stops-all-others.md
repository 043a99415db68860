# One layout stopped all others

**Found** on 0.3.0 by a tester, which was a model.

**How it showed.** While a layout of a huge array was being built, one of 4 KiB was not built in 40 s.

**Cause.** A node built one claim at a time, to its end, and chose the claim that had waited longest.

**Fix.** A node keeps one claim for each layout, and gives them turns of 200 ms. A new claim goes to the layout that has
gone longest without one. A huge, empty array is still walked slab by slab, so its own layout takes as long as before.

**Test.** `test_a_huge_layout_does_not_hold_up_a_small_one`, which failed before.

**Cost.** Layouts that are built together each take longer than the first did.
