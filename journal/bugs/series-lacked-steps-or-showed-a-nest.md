# A series lacked steps that a neighbour had dropped, or showed a nest in place of its run

A tester, which was a model, found both in 0.5.0.

The server took the dropped steps of all arrays out of the dataset before any variable was chosen. It now asks `shown_steps` for each variable, and `Steps` is made from `ShownRun`
in place of its own copy of the rule. A series has the steps that any of its variables shows, and a variable that lacks one has it missing, as in a view.

Any group with members was shown as its cube, in which the members' variables hide the group's own. My first idea was to show a group as itself whenever it has a run. But an
ensemble that stores its mean would then have lost its members. So the choice goes by the variables that are asked for, and by the run only if none is named.

The tests are `test_a_variable_keeps_the_steps_that_another_has_dropped` and `test_a_run_with_a_nest_is_served_as_itself`.
