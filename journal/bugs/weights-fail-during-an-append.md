# A weighted reduction failed while the run grew

**Found by** a tester, which was a model, in [testers/core](../testers/core.md). With another variable of the run as weights, 20 of 48 calls beside an appending model raised "the weights lack some of the selected labels".

**Cause.** The weights were matched with the cells by their present lengths, and the snapshot was taken afterwards.

**Fix.** `with_their_labels` takes the snapshot first for every stored handle, and not only where labels are compared. There is still one snapshot.

**Test.** `test_weights_of_the_same_run_follow_an_append_during_the_call`.
