# Restarts missed variables of another order

**Found** by testers, which were models.

**How it showed.** In a run whose variables were all ordered otherwise, a restart never ended, so a correction emptied a published step, and reruns mixed. `wait` returned for steps that nobody had written.
Keeping such forcing withdrew its columns, and cut the grid of all variables. A late one could refuse the model's `publish`. Dask's cells could not be appended.

**Cause.** `order` meant both how an array is stored and where its steps are. Each rule had a patch for the difference, or lacked one.

**Fix.** [The rule of attempts](../attempts.md) goes by the run's dimension. Where only the coordinate can say what is published, `resize` leaves that alone. A variable's own `unpublish` goes along its run too, unless it publishes along its order.
A block of dask may reach past the end along any dimension.

**Cost.** A program that published such a run by `resize` must call `publish`.

**Tests.** `tests/python/test_attempts.py`, in the cases with `order="x"`.
