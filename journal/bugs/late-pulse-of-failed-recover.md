# A late request of a failed `recover` stopped the recovered cluster

**Found** on 0.3.0 by a tester, which was a model (`disks/late_request_of_failed_recover_stops_cluster`).

**How it showed.** The first try's pulse reached S3 8 s late. All nodes exited, and recovering again lost a write.

**Cause.** Both tries began the same era, and any other life's pulse of that era counted as a later recovery.

**Fix.** A recovery that has seen a life always begins a later era. So the first pulse of another life of the same era ends
nothing. Two recoveries at once still see each other, and one backs off. It costs nothing.

**Test.** `RecoveryTest.ALatePulseOfAFailedTryDoesNotEndTheLifeThatTheNextTryBegan`.
