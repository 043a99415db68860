# A mirror showed half-written steps, or blanked written ones

**Found** in 0.5.0 by a tester, which was a model.

**How it showed.** A run along an undeclared `ocean_time` was copied before it had published anything. A new station's depth was NaN. A run along `step` was empty in its parent's mirror. A step that was published after a later one
appeared chunk by chunk.

**Cause.** The mirror had its own rule for which steps show. And it cut a run short only for steps that go, not for a gap that is filled.

**Fix.** Mirrors and exports ask `shown_runs`, as the other readers do. A run ends before a gap while that is filled, so its later steps are hidden for that long.

`published=True` refuses any group whose arrays have published nothing along an undeclared dimension. Mirrors have always copied such masks and grids beside their runs, so they refuse only if the dimension's name or labels
speak of time. They also refuse an array that has grown and is not written to its end, and so does the public server. A mirror that follows waits for it.

That first held for every group, and the mirror's random test then failed on a sparse field beside its cycles. So a group that has cycles, or lies in a run, is taken for static. It also held for arrays that had never grown, until a tester showed that a depth whose last rows are land stopped a whole mirror. That part was undone, so a run that is made at its full length still passes for static fields.

**Tests.** In `tests/python/exports/test_mirror.py`: `test_steps_along_an_undeclared_time_are_not_shown_unasked` and the two after it, and `test_a_step_that_fills_a_gap_is_never_half_there`.
