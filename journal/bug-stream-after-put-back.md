# After a whole cluster was put back, a stream gave cells that were undone

**Found** by a tester, which was a model, in the unreleased 0.4.0.

**How it shows.** A job has fetched steps ahead. The cluster is stopped and put back to a copy, and others write until its log is longer than it was.
The job's next steps have the undone cells, with no error.

**Cause.** A node calls the client's cells unchanged if no chunk is newer than they are. But versions recur after a put-back, and the era and life stay.

**Fix.** Each answer carries a digest of the random nonces with which the nodes last registered. Cells count as unchanged only under the digest that they came with.
My first try kept the digest only with a read's shares, and the test still failed: a slice that was fetched ahead keeps its own record.

**A second case.** The next tester showed that a plain read which waited through the put-back mixed answers from both runs. A read whose answers have different digests now
asks for all of them once more. `ReadTest.MixesNoAnswersFromBeforeAndAfterAPutBack` failed before.

**Cost.** Ten bytes in each request and answer. After any node restarts, cells that were fetched ahead, or by a read that was under way, travel once more. A client of 0.3.0 sends no digest, and is not covered.

**Test.** `test_a_stream_gives_no_undone_cells_after_all_disks_are_put_back` in `tests/cluster/test_restored_clients.py`, which failed before.
