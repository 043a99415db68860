# Series, tiles and views showed the public steps that other protocols refuse

A tester, which was a model, found both.

**A late variable** (`public_sees_unpublished_steps_of_a_late_variable`). Its half-written step, past its newest published one, came in series, tiles and served views. Only the code of Zarr and OPeNDAP for a plain group had that rule. `withheld_steps` is its one copy, and a session says whether it serves the public, so a view hides those steps in every protocol. They are missing there, since a refusal would fail a whole series for one diagnostic. So a late variable that never publishes shows the public nothing anywhere.

**A track** (`public_sees_withdrawn_steps_of_a_track`). A ship's places are searched along its steps, and only the other dimensions were judged by `shown_steps`. Withdrawn steps showed, and after a drop each point gave 410. The places of steps that do not show are not read, and enter the search as NaN. A tile's default colours come from shown steps too.

The tests are `test_a_late_variable_shows_up_to_its_newest_published_step` and `test_a_track_has_only_the_steps_that_show`.

The tester's `checker_addresses.py 7000` also reported three series that were refused after a drop. Those refusals are right. A copy that allows a refusal only where xarray has no published step either, and the reply says so, passed 104 changes, with 18 such refusals among 92 series.
