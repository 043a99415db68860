# Following a store without labels skipped one of its steps

A tester, which was a model, found it in 0.3.0 (a lead with no script). A step had been appended in Upwell, and was
counted as the store's next one.

**Cause.** Once a dataset had been written to, only its labels were compared with the store.

**Fix.** Without labels, the steps past the attached ones are compared too, and the command refuses if they differ.

**Cost.** Those include steps that following copied to complete a chunk, so a write on top of one of them also ends
following.

**Test.** `test_a_store_without_labels_is_not_followed_past_steps_of_ones_own` in
`tests/cluster/test_source_guards.py`.
