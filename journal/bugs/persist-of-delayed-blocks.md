# `dask.persist` failed for delayed blocks

A tester, which was a model, found that `dask.persist(*cells.to_delayed())` raised "Layer ... not in the layers". The fix that gives a persisted copy names of its own had caused it.

That fix filed each key under its name. A `Delayed` takes its whole key for its layer, and a block's key is a tuple. `test_delayed_blocks_can_be_persisted` failed before the layer got that name.
