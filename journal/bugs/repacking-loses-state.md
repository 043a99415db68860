# An append that copied an array left part of its state behind

A tester, which was a model, found it in 0.3.0 (`files/append_repacking_forgets_withdrawn_steps`,
`files/append_repacking_drops_layouts`). A rerun's step went to the end instead of replacing the withdrawn one, and
second layouts vanished.

**Cause.** The copy got only the chunks, the published steps and the retention.

**Fix.** It also gets the other states of its steps, its layouts, codec, order, partition and rounding. Rounding is
left off if the copy unpacks or converts the cells, since it would change them.

**Cost.** The layouts are built again in the background. One that is added in the moment before the swap is still
missed, because adding a layout ends no watch.

**Test.** `test_an_array_that_an_append_copies_keeps_all_its_state` and `..._keeps_its_settings` in
`tests/python/files/test_file_meanings.py`.
