# Fault tests that differ from 0.3.0's

Two models that had written none of them compared the changed fault tests and scenarios with their form at `f9f6a65`, by reading. These are the ones that they
called weaker, and what was done.

| Test | What had changed | Now |
| --- | --- | --- |
| The campaigns of a cut-off committer and of lost writes, and the restore under old handles | They lost their leases when the default changed. | They run both ways. |
| The scenarios | They ran only with leases. | All that are not about leases run both ways. |
| `test_attached.py` | Two appends that succeeded are refused until `--finished`. | Kept. The old success was a bug: the source's writer might not have reached those cells. |
| `test_restore.py` | It ignores the empty group `.staging`. | Kept. Anything inside it still fails the test. |
| `forwarding_test.cpp` | A story of large writes that nodes cannot forward was deleted, with a cap on their stages. | Kept. Large writes are no longer forwarded, and wait for grants, which the new story asserts. `Combining.AWriterGoesOnAlone*` has the fault for small ones. |
| `false_death_test.cpp` | It allows five barriers while a lease warms up, where it allowed none. | Still weaker. That bounds a cost of leases, and no promise. |
| `read_ahead_test.cpp` | Two stories no longer catch their planted bugs. | Other stories catch both bugs. |
| `stopped_clock_test.cpp` | Two planted bugs were dropped. | The code that they lay in is gone, and four new ones lie in what replaced it. |
| `WriteAfter` | In 0.3.0 it appended once before its fault. | It no longer does. |
