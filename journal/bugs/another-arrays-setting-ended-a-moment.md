# Another array's `keep_history` ended a moment

**Found** by a tester, which was a model. A scratch array without history took a deleted array's name. A longer history for the group, or a neighbour's purge, then ended the delete's moment at once.
And a new array got the short history of one that had left its name, also where a group was replaced. We reproduced a lead too: a group with a long history had none after a rename over one without.

**Cause.** Settings go by name, and a moment's time was worked out anew from them whenever it was touched. Only `None` was cleared when its array left.

**Fix.** Each deed stores its own time. Only a call of `keep_history` changes that, and shortens it only if the setting that it replaces had given that much. A setting whose array has left
can only lengthen the next one's history. Clearing it would have cut short, unawares, the history of those who delete and create a dataset each day. A longer setting follows any rename.

**Tests.** `TheSettingOfALaterArrayOfTheNameShortensNone`, `ANameThatIsUsedAgainInheritsOnlyALongerHistory` and `ALongHistoryFollowsARenameOverANameThatKeepsNone`, in `moments_test.cpp`.

**Cost.** A few bytes for each deed. A scratch array that is deleted and created again must ask again for its short history.
