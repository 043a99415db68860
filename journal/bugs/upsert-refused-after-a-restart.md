# Upserts and automatic regions were refused after a restart

**Found by** a tester, which was a model (`times/upsert_is_refused_for_a_time_that_stands_once`).

**How it showed.** A time was said to stand twice, though its twin was dropped or withdrawn. And after one variable alone had been unpublished, an upsert of all was refused as a repeated append.

**Cause.** Both searches counted every step alike. An upsert also left to the append what any variable had withdrawn, but an append takes only what all have.

**Fix.** Among twins, a live step goes before a withdrawn one, and that before a dropped one. Equal twins are still refused. An upsert overwrites a step that some variable still publishes.

**Cost.** None without twins or withdrawn steps.

**Tests.** The last three of `tests/python/datasets/test_upsert.py`.
