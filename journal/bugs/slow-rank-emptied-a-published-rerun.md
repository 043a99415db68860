# A slow rank emptied the tiles of a rerun that had published

**Found** by reading, and shown by an expected failure.

**How it showed.** Every rank called `unpublish`, wrote its tile and published. A slow one came after the others had published, and its first write emptied their tiles.

**Cause.** A restart ended with its first `publish`, so the slow rank's call began a new one. A model that crashes again and restarts from the same step makes the same calls, and needs the emptying.

**Fix.** They differ in where they write. A model that starts over writes its old tiles again, and a slow rank writes one that the rerun lacks. So each variable notes the tiles of a rerun's first step.
If another process withdraws that step again and no more than half of the next write lies in those tiles, all of the rerun's steps keep their cells as outdated, just as before the first `publish`.

**What was weighed.** To keep the cells after any repeated `unpublish` would stop each model that skips the land. A sum of the tiles' fingerprints takes less room, but tells only at the end, when later steps may have been emptied.
The history's lists of boxes end when a step is published. To go by who calls alone would stop them too, since a model that crashes comes back as another process.

**What failed.** The first fix went by the gaps alone, so that it also spared ranks that share a process. The simulator's model then failed in seed 31. It restarts twice from one step in one process, with other tiles, as the manual allows. Those are the very requests of two such ranks, so they stay a known issue. So do ranks with clients of 0.7.0, which do not say who they are.
The second fix took any tile that was not wholly the rerun's for a slow rank's. A tester stopped a model with it that came back with other ranks.

**Cost.** A model that restarts twice from one step, as a new process, and first writes where it did not the time before, must write whole steps or keep their cells. Its `publish` says so. An array whose rerun has left gaps keeps up to 1,024 boxes until its next restart. A restore does not copy them.

**Tests.** `test_a_rank_that_unpublishes_after_the_others_have_published_erases_no_tile`, `test_a_model_that_skips_the_land_restarts_again_and_again`, and the wider random stories.
