# The report of `recover --from` hid lost writes

**Found** on 0.3.0 by a tester, which was a model (`operator/recover_report_hides_lost_writes`).

**How it showed.** After one earlier recovery, going back to a backup said that no write was lost, while the journals held some.

**Cause.** Going back begins an era a second time, and the report took every piece of the newest era for a live one.

**Fix.** A piece of that era or a later one is listed if its journal was set aside, or its directory belongs to another life.
It costs nothing.

**Test.** `test_going_back_to_a_backup_lists_the_writes_since_an_earlier_recovery`.
