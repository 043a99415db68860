# A ticket from a run that was undone committed cells that no node had

**Found** by a tester, which was a model, in the unreleased 0.4.0.

**How it showed.** A part is prepared. The cluster is then put back to a copy, or recovered a second time from one backup. The ticket's commit
succeeded, and reads of those cells, which had been sound, raised `DataLoss`.

**Cause.** A member's id is the version of its registration, so two runs from one state often number their members alike. The old receipts then
vouched for the new members. A plain write that retried its commit across such a stop had the same fault, by reading.

**Fix.** Each receipt comes with the member's id and the random nonce of its registration, sealed. A commit is turned away if that member now has another nonce.
The nonce could not go into the receipt's sum, since a ticket outlives a restart, and the log then forgets the old nonce.

**Cost.** A receipt takes 32 bytes in place of 16, once all nodes run 0.4.0. So tickets are a little larger. A committer from an earlier commit of 0.4.0 refuses such receipts, as a tester showed, so those builds cannot run beside this one.

**Test.** `test_a_ticket_from_an_undone_run_commits_nothing` in `tests/cluster/test_restored_clients.py`. Both its cases failed before.
