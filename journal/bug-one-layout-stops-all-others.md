# Open: one layout stops all others

**Found** on 0.3.0 by a tester, which was a model.

**How it shows, and why.** One user's layout of a large, empty array stops every other layout of the cluster from being
built.

A node builds one claim at a time, to its end, and walks every slab of it even where nothing was
ever written. So `add_layout` of a tiny array never returns, and `status` says that all is well.
docs/series.md: add_layout returns when the layout is built, and the nodes keep layouts up. The
control leaves out the large array's layout.

**Fix.** None has been tried yet.

**Test.** `tests/known_bugs/guards/one_layout_stops_all_others.py`, expected to fail.
