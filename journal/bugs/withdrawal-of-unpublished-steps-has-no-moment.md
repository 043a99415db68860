# Withdrawing unpublished steps left no moment

A tester, which was a model, found it with
`testers/first-fixes/withdrawal_of_unpublished_steps_has_no_moment.py`.

- How it showed: An earlier time showed the steps as withdrawn, and a revert to it did nothing.
- Cause: Deeds were found by comparing only the published steps.
- Fix: From level 6, steps that existed and have become withdrawn count too.
- Test: `tests/python/undoing/test_history_marks.py`, which fails without the fix.
- Cost and limits: Such a call keeps a moment, as other withdrawals do.
