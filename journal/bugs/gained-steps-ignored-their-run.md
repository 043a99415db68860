# A variable that gained steps ignored its run

**Found** by a tester, which was a model.

**How it showed.** If a scalar or a static field differs in an appended file, it gains the dimension of the steps. In a restart, the file then went past its withdrawn step, and a window freed a published step too early.
If the field had never been published, all earlier steps of the run ceased to be. And if the run was a cycle, every series and tile of its forecast was refused.

**Cause.** The new array was published whole or not at all, by what the old one had published along another dimension. A view joins only arrays with the same dimensions.

**Fix.** The array takes the state of its run's variables: a step is published if any of them has published it, and withdrawn if all have withdrawn it. That changes nothing of what the run shows or where it goes on.
Series and tiles leave out a variable that has steps in only some parts.

**Left.** That variable has no series or tile of the forecast, and a whole view is still refused unless `drop_variables=` leaves it out. A joint read takes arrays of one rank only.

**Tests.** `test_a_restart_may_change_a_scalar`, `test_a_static_field_that_changes_leaves_the_run_published` and `test_a_variable_that_has_steps_in_one_cycle_spares_the_others`.
