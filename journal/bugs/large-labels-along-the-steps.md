# An open dataset gave new cells under a moving nest's old latitudes

**Found by** the model that wrote [the guard](cells-under-other-labels.md), which left it open.

**How it showed.** xarray had loaded a coordinate of over 10,000 cells along the steps. It was then written again, and later reads gave the new cells under the loaded values.

**Cause.** Such a label is too large to keep and compare, and its count of restarts does not say which steps changed.

**Fix.** When that count has risen, the guard asks which of the label's cells were written since the opening, as a mirror does, and refuses those steps. The earlier guess that the log needed a new field was wrong.

**Cost.** One question to each shard, only after a restart or an overwrite. Steps are refused even if the label got the same values again. Once an overwrite is archived, so are steps that share the label's chunk with it.

**Later.** [Generations of labels](../generations-of-labels.md) replaced this.
