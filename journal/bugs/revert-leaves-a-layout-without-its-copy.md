# A revert could leave a second layout without its copy

`AnySnapshotOrMoment.ShowsItsVersionThroughAnyRevertsAndPurges` found it before any release, once a new random field had changed its stories. The log crashed at the array's next edit.

A revert may take an array out of the catalog, with its layouts' copies, and then put it back. If the array was otherwise unchanged, `RestoreArray` returned before it had rebuilt the layouts.
That shortcut is now only for an array that was never taken out. The same test passes with this. I did not reduce its story, or show the crash on real nodes.
