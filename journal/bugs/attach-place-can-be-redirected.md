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

**Cost.** A place that the operator named through a link inside `sources` no longer works. What was attached through it reads again
once the folder itself, or a bind mount of it, has the link's name. A tester, which was a model, met that in an upgrade from 0.3.0.

**A change that was undone.** For that tester's sake, links were followed if only root could change them. The original script then showed the hole again,
since its user makes the link as root, as a job in a container may. A hole is worse than a step in the upgrade.
