# `export --select` wrote other steps than were meant

A tester, which was a model, found it in 0.3.0 (`files/export_select_dates_cuts_inner_group_by_outer`, and two leads).
An inner group was cut by the outer one's dates. A second `--select` replaced the first, and indices past the end
wrote an empty file.

**Cause.** Dates became indices once, at the top. The flag kept only its last value, and only dates were checked for
selecting nothing.

**Fix.** Each group goes by its own dates. `--select` and `--chunks` gather all their uses, and refuse a dimension
that comes twice. A selection of nothing is refused.

**Cost.** Indices can no longer ask for an empty file.

**Test.** `test_each_group_is_selected_by_its_own_dates` and `test_selections_add_up_and_an_empty_one_is_refused` in
`tests/python/files/test_file_meanings.py`.
