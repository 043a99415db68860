# A restart from before dropped steps was refused if the client had not seen the drop

**Found** by the stateful test, at seed 1710580.

**How it showed.** A withdrawn step was dropped under a window, and the model's next append raised `Dropped`. It succeeded when it was repeated.

**Cause.** The client leaves such a step's cells out of the commit, but judged by what it had last heard of the array. The log then refused them.

**Fix.** A commit that is refused with `Dropped` asks for its arrays, and is sent once more if fewer cells are then left.

**Left.** A rank's part or a ticket is not planned again. It fails, and changes nothing.

**Test.** `test_a_client_that_has_not_seen_the_drop_restarts_from_before_it` in `tests/python/reruns/test_restart_after_drop.py`.
