# Ahead of the time limit, a model under `srun` was killed at once

**Found** by a tester, which was a model.

**How it showed.** The model never got SIGTERM, and so wrote no last checkpoint.

**Cause.** The script sent SIGTERM to `srun`, which answers that by killing its tasks.

**Fix.** It spares `srun`, and has Slurm signal the command's steps. While it waits for them, it also notices a cancel, which leaves less time. It costs nothing.

**Test.** `test_the_time_limit_lets_a_model_under_srun_save`.
