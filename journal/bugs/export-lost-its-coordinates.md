# An export lost its coordinates during a rename

**Found** in 0.5.0 by a tester, which was a model.

**How it showed.** An export of one variable had no `time`, if its group was renamed just as it began.

**Cause.** The parent was fetched by a name from an earlier listing, and its absence was taken for the edge of a snapshot.

**Fix.** In the present, each parent must hold the very child that was listed, or the search begins again. The export also takes its snapshot again unless that shows the same name and highest group.

**Test.** `test_an_export_keeps_its_coordinates_through_a_rename` renames after each of the first four listings, also with another run in the old place.
