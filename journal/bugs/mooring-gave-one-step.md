# A mooring's series had one value, and no time

**Found by** reading, by a model that fixed other bugs of the server.

**How it showed.** A mooring stored its longitude and latitude at each step. `/edr` gave only its first value, and did not say of when that was.

**Cause.** A track is searched along its steps, so the search took the nearest step for the nearest cell, and dropped that dimension.

**Fix.** The series has all steps in which the track is at that very place, with their times. `datetime=` chooses among them.

**Cost.** Each such request reads the track's coordinates, within the usual limit of load. It was not timed.

**Test.** `test_a_mooring_gives_all_its_steps_at_a_place_with_their_times` in `tests/python/serving/test_series_and_tiles.py`.
