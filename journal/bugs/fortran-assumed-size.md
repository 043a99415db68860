# Fortran moved no cells of an assumed-size array

A tester, which was a model, found it in 0.3.0 (`languages/fortran_assumed_size_writes_nothing`). `field(nx, *)` came
through a wrapper of assumed rank, and its step was published as fill.

**Cause.** Its last extent is -1, which the module took for an empty section, as gfortran gives `(2:0)` that extent too.

**Fix.** It is refused. `select rank`, `shape`, `size` and the bounds were tried, and gfortran 12 gives the same for
both. So such values still pass as empty only where they cannot be of assumed size: if their columns have gaps, if
another extent is empty, or if `count` says so.

**Cost.** `a(:, 2:0)` is refused too. The usual empty section, `a(:, 2:1)`, is not.

**Test.** `test_fortran_moves_the_right_cells_in_every_form_of_argument` in `tests/cluster/test_installed_tree.py`.
