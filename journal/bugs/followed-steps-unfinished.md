# Following a store took steps that were not there

**Found** in 0.3.0 by testers, which were models: `follow_admitted_tile_written_last`, `follow_writer_fills_chunk_step_by_step`, `follow_after_a_dry_day`,
`follow_store_that_was_rebuilt` and `follow_store_with_flipped_latitudes`.

**How it showed.** Steps that their writer had not reached were published as fill. A store that had been written anew was joined to the old steps.

**Cause.** `attach --append` guessed from chunks that a step was whole, and compared only the times.

**Fix.** It takes a step only if [every cell holds a value](../changed-sources.md#following-a-store-in-the-middle-of-an-append), or with
`--finished`, which any field with land now needs. It also [checks the old files and labels](../changed-sources.md#a-store-that-was-rebuilt).

`follow_after_a_dry_day` now stops at its first attach, which is rightly refused: a last step with no chunk looks like an append under way.
A copy that passes `finished=True` there, and is otherwise the same, gets the right cells.

**Tests.** `test_steps_that_their_writer_has_not_reached_are_not_followed`, `test_new_steps_of_fill_are_followed_once_they_are_known_to_be_written`
and the two of a store that was written anew or rebuilt, in `tests/cluster/test_attached.py`.
