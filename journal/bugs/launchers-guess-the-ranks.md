# A launcher's variables joined two programs, and parted the ranks of one

**Found by** three testers, which were models, in 0.5.0.

**How it showed.** Two programs in one batch job chose the same key. Rank 0 of one and rank 1 of the other were told that their step was saved, and each array had half a step.
So it went with two launches by MPICH, which names no launch. Ranks with an issued key never met if Slurm started them as separate steps.

**Cause.** `LaunchOfProcess` guessed from the environment which processes belong together, and put that into the meeting's id, even for an issued key.

**Fix.** It is deleted. Processes meet only by an issued key or a communicator, and a chosen key joins only the ranks of one process.
Ignoring just a job's bare id would not have done, since two programs under one `srun` share the step too.

**Cost.** A program that gave a chosen key to the ranks of a launcher's job must now get one issued. It should learn that at once, but a process cannot know that no other thread will
bring the missing ranks. Refusing every chosen key in a job would have broken the manual's own example in a notebook under Slurm. So in a job, and only there, a write waits 2 s for the
process's other ranks, and then raises `InvalidArgument` with the remedy. The variables decide only how soon it fails.

**Tests.** `test_two_programs_of_one_job_are_refused_a_chosen_key` and `test_an_issued_key_joins_processes_of_any_jobs` in `tests/python/writers/test_collective.py`. Both fail on 0.5.0.
