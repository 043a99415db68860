# A group's `unpublish` missed arrays, or failed on them

**Found** by a tester, which was a model. 0.7.0 has all of these.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A late variable that was made during the call showed the old run. One that was deleted failed it. | The client named each array that it had listed. | The edits name their group, and the log adds its late variables. |
| One that the model's user may not write refused all of the model's calls. | The edits that keep it up with its run needed that right. | The log leaves those out, and grows and withdraws the variable itself. |
| A member that shares its ensemble's `time` left its inner groups out, so they mixed two runs. | A listing of the member does not show that they are in one run. | The log extends the member's `publish` and `unpublish` to them. |
| A coordinate that was added late showed fill in steps that had been withdrawn. | Readers hide a late array's withdrawn steps, and the log tended only variables. | The log lets them show, until a step gets another time. |
| A variable that joined a run with none of the steps' order was not late, so appends had to give it. | Only ordered variables counted as having begun, or as leading. | The coordinate stands for the others. A mark on their group says so, which lets older logs replay unchanged. |

**Cost.** A commit with such edits is copied once. The client still names the late variables, since a cluster at level 7 needs that. A member's `latest` and `wait` still go by its own arrays alone.

**Tests.** test_restarts_beside_others.py, and the wider random stories.
