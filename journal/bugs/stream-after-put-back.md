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

## Any read

The next tester showed the same for a read through a second layout, which had no such check. Reading the code showed two more holes. The second round of a plain read
was not checked, so a restart and then a put-back would still mix. And a layout's cover could be of the undone run while all the cells were of the new one.

Now `OneRun` in `src/client/read/one_run.h` judges the answers of every fetch: boxes, points, reductions, streams and layouts. Reads of several arrays and long reductions
go through an unnamed snapshot, whose random name ends with its run.

| Option | Verdict |
| --- | --- |
| Ask again until all digests agree | Written first, and dropped on paper. During a rolling restart a long read would never end. |
| Send a digest with the cover | Nodes of 0.4.0 send none. |
| **A digest counts if the process heard it before the try began, or if it came over a connection that is older than the try** | Chosen. A put-back stops every node, so either shows that one run has lasted. It needs nothing new from nodes. |

**Cost.** If a process's very first read goes through a layout, it may be made twice. A large one reads a single cell first instead. A plain read is no longer repeated
just because some other node started. Neither was timed.

**Tests.** `ThroughALayout` and `ReadTest.MixesNoAnswersFromBeforeAndAfterAPutBack` in `tests/unit/client/read_test.cpp`, and `test_a_read_through_a_layout_mixes_no_two_runs`.

## Named snapshots

A handle knew a named snapshot by its name and version. When the new run took one with both the same, an old handle read its cells, and could release it.

Every snapshot now gets a random key, as unnamed ones had, and its digest is the snapshot's id. Reads, listings and pickled handles compare that, and a release looks it up first.
A new field in the log would have done too, but only from level 5 on. The key is stored at every level. Nodes tell only the digest, since the key allows a release.

**Left.** Two snapshots that clients of 0.4.0 took have the same id, and nodes of 0.4.0 compare none.

**Test.** `test_a_snapshot_of_an_undone_run_is_not_taken_for_a_new_one`.
