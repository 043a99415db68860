# The public could cost too much, see unpublished steps, and end others' addresses

Testers, which were models, found these in 0.5.0, and the manual admitted the second.

**Cost.** The bound on chunks was counted after times and levels had been selected, so a request could touch any amount. `load.py` counts on the stored shape, and also bounds public OPeNDAP
replies, which had no such bound. The tester's script is now refused earlier, since it publishes nothing. `test_all_of_a_chunk_counts_against_the_bound` publishes, and reaches the bound.
Sixteen first tiles each built the grid's tree, and took 2.4 GB. One tree is now built at a time, and shared, and the script measured 206 MB.

**Unpublished steps.** The public saw them, and by reading one that was still to be written it ended the address for everybody. I first meant to treat every public address as `/published`. But
that has chunks of one step, so one address would have had two layouts, and a dataset chunked for series would have taken a request for each step. So a public address keeps its chunks, and gets the
shape of the published steps. What a chunk holds past those goes as fill, and is not noted as served. A client that knew a longer shape before a restart gets 410, never that fill.
Steps that a late variable or a mask is still to get are refused. The cost is that a dataset along time which nobody has published is empty for the public. While testing this I found that the public could
also name a user's temporary snapshot, or a moment, in the address of a view. It now gets only the server's own. The tests are in `tests/python/serving/test_public_steps.py`.

A public read still makes the log note the steps that it got, so a later write to those ends the address. That includes filling in a late variable's earlier steps. An address that gave two values
of a cell would be a wrong answer. Separate marks for the public would spare only callers with tokens, and would lose track of a netCDF client that sends its token halfway.

**A token in the address was ignored.** The netCDF library sends it only after a 401. It now gets that for whatever the public is refused, for a group whose coordinates are not public, and for one that has published
nothing. Its first request is the same with and without a token, so a 401 for every group with an unpublished step would lock the public out of running models. There it sees the published steps.

**CSV passed on formulas.** Such texts get an apostrophe in front. The test, `test_text_in_a_table_is_no_formula`, also showed that a carriage return in a label began a new row.
