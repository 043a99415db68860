# `recover` listed the kept steps in place of a lost append

**Found** by a tester, which was a model. 0.5.0 has it too.

**How it showed.** Steps 10 to 12 were appended into a chunk of 16 steps, and lost. `recover` said to write `[0:10]` again. It also gave no name for an array that a lost revert had brought back.

**Cause.** It cut each chunk at the recovery point's shape, and looked for names only among the point's present arrays.

**Fix.** It lists whole chunks, as the manual says, even past the shape. It also finds the arrays that history keeps.

**Test.** `test_names_the_steps_of_a_lost_append_and_an_array_that_a_lost_revert_brought_back`.
