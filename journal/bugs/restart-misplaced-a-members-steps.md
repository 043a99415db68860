# A restart withdrew or left out the wrong steps of a member

**Found** by a tester, which was a model.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A crash between a state and its mean made `unpublish` withdraw one mean too many. | Whether means go by index was guessed from how far both had written. | What both have published decides too, since a crash leaves that alike. |
| A coarser rerun never published its nest's hours of the step that it passed over. | A step's period began at the index before it. | A step that was taken by its time also stands for those that it passed over. |
| After two crashes, a nest's step that the rerun left out refused `publish`. | Only superseded steps were left out. | So are outdated ones. |

**Tests.** The nests' cases in `tests/python/test_attempts.py`.
