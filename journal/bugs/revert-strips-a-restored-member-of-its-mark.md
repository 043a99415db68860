# A reverted part of a restored group lost its mark

A tester, which was a model, found it with
`testers/first-fixes/revert_strips_a_restored_member_of_its_mark.py`.

- How it showed: The group was replaced, and a member was reverted and moved under a window, which
freed its steps.
- Cause: The mark was on the top group alone, and only renames carried it down.
- Fix: From level 6, `RevertKeptMark` marks what comes back under another group than the one whose
mark served it.
- Test: `tests/python/undoing/test_history_marks.py`, which fails without the fix.
- Cost and limits: One lookup for each group above the reverted name.
