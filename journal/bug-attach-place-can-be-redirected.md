# An attach place could be redirected

**Found** on 0.3.0 by a tester, which was a model.

**How it showed.** A user replaced its `--attach` place, or a folder above it, by a link, and attached and read any file
within `sources`.

**Cause.** Each read compared the file's real path with the place's real path, which was worked out afresh with all
links followed.

**Fix.** In the place's own path, a link is followed only if it lies outside `sources` and belongs to root or the nodes'
user. Every other name is taken as it stands, so no link that appears during the check can move the place. Resolving the
place at `user add` was rejected: that command may run on a machine that lacks the files, and it would not protect the
users who exist already.

**Test.** `test_a_link_in_place_of_a_users_folder_leads_nowhere`. Its cases for the place and its parent failed before.
A link inside a Zarr store was refused already.

**A bug of the first fix.** It refused root's own links inside `sources` too. A tester, which was a model, upgraded from 0.3.0, and a dataset that had been
attached through `current -> y2027` read as lost. Such a link is now followed if only root can change its folder and those above it, on a
mount that shows true owners. `test_a_place_may_be_a_link_that_only_root_can_change` shows that.

**Cost.** A place that is named through any other link inside `sources` no longer works. What was attached through it reads again
once the folder itself, or a bind mount of it, has the link's name.
