# Variables that were added to a stored grid were ordered by latitude

**Found** before 0.4.0 by a tester, which was a model (`variables-added-to-a-grid-are-ordered-by-latitude`).

**How it showed.** A land mask was stored first, and `sst(time, lat, lon)` added with `mode="a"`. Unwritten steps then counted as published,
and `retain` freed nothing.

**Cause.** A new variable took its group's ordering dimension, so that it joins a run whose steps are not called time. A mask has one too.

**Fix.** It takes the group's unless that is no time, and the new variables bring a time that the stored ones lack, which is called `time`
or comes first. So `(step, lead_time)` still joins a run along `step`.

**Cost.** A variable `(step, time)` that joins a run which has only `step` needs `order="step"`.

**Test.** `test_an_added_variable_is_ordered_as_its_run_but_not_as_a_grid` in `tests/python/reruns/test_open_datasets.py`.

**Second fix.** Another tester showed that `sst(step, y, x)` was still ordered by `y` if `mask(y, x)` was stored first. By its dimensions alone it looks like
`(member, step, x)` joining a run along `step`. So `steps_dim` in `ordering.py` now looks for signs. The stored dimension stays if it shows steps: by its name,
by dates or durations along it, by a restart or a window, or because it was chosen. It gives way if it is named as a horizontal axis. Otherwise a new dimension before it
is refused, and the call asks for `order`.

**A wrong guess.** At first it also gave way to a new dimension named like `lead`, and if it had latitudes or a name such as `i`. A tester showed that `(lead, year)` then took over
a run along `year`, and `(depth, obs)` a ship's track. Those now keep their order or ask.

**Rejected.** Always taking the first dimension would reorder a run along `cycle` once `(member, cycle, x)` joins, since the catalog does not say that an array has grown.

**Its cost.** `(b, a, x)` added to `(a, x)` needs `order`, where 0.3.0 took `a`. A run that grows along `x` or `y`, with no dates, is taken for a grid.

**Its tests.** `test_steps_that_are_added_to_a_grid_are_the_groups_steps` in `tests/python/windows/test_joining.py`, and those named `test_an_added_variable_...` in `test_open_datasets.py`.
