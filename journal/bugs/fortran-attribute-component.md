# A Fortran attribute from a component held other memory

A tester, which was a model, found it in 0.3.0 (`languages/fortran_attribute_from_component_is_garbage`).
`surfaces%code` was stored as bytes of the other components. `get_attribute` had the same mistake, and wrote to them.

**Cause.** gfortran 12 loses a component's offset for a dummy of `class(*)`.

**Fix.** Lists have one procedure for each type, as cells do.

**Cost.** A list of another type is refused by the compiler, and no longer at run time.

**Test.** `test_fortran_moves_the_right_cells_in_every_form_of_argument` in `tests/cluster/test_installed_tree.py`.
