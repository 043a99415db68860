# The example job died when its model restarted

**Found by** CI. Once, under load, `test_an_xarray_job_follows_an_mpi_model_that_is_killed` got no line for the second cycle. The job's error was not kept, and the test did not check its exit code.

**Cause.** `examples/ocean_model/follow.py` allowed for a restart between its wait and its opening, but not between the opening and the read. The read then raises `Dropped`, as the manual says. The job must be on steps 12 to 14 just as the model withdraws them, which takes a slow job.

The first guess was that a wait or an opening had answered wrongly. To tell, the example's function ran for 25 s beside a writer that restarted without pause. Of 195 reads, 42 raised `Dropped`, none raised anything else, and none gave a wrong cell or time.

**Fix.** The example waits again after `Dropped`. The test also checks the job's exit code.

**Test.** `test_the_following_job_outlasts_a_restart_between_its_opening_and_its_read`.

A second test failed now and then for a reason of its own: it summed the sizes of the archive's files while nodes deleted some. `sizes_of`, in the harness, leaves those out, for the three test files that made this mistake.
