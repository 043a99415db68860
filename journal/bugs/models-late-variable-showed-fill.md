# A model's own late variable showed fill after a restart

**Found** by a tester, which was a model. The rule of attempts had brought it, and 0.7.0 did not have it.

**How it showed.** A model with a new output variable took each withdrawn step with `resize`, wrote that variable, then its others, and published. The new variable showed fill in all those steps.

**Cause.** The model's first write outdates all late cells of the step. That was meant for a job which derives them from the old step, and which 0.7.0 got wrong. The two send the same writes in the same order. Only the job reads the step.

**Fix.** A client remembers where it has read the last 64 arrays, and a write of a late variable says so. In a step that has been taken, the write is the rerun's unless its process has read that step.

The same word mends a part of [an older bug](../one-model-of-steps.md#what-a-job-has-read). If a process has read a step only before its restart, the log refuses its late write once the model has written that step again.

**What was weighed.** To let `resize` begin the step is the rule of 0.7.0, and shows the job's stale cells. To go by who writes fails a coupled component that writes only late variables.

At first any write to an array that is not late made a process the model, and a tester got old cells through with a job's counter of progress.

**Cost.** A process that has read a step before a restart must read it again, even if its workers have. Each read takes one more lock, and each late write may carry 64 boxes. A job that reads in one process and writes in another, just between the model's `resize` and its first write, shows old cells, as in 0.7.0. So does a job with a client of 0.7.0.

**Tests.** `test_a_model_that_takes_its_steps_may_write_a_late_variable_first` and the two after it, and the wider random stories.
