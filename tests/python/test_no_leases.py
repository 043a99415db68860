"""Read-ahead on a cluster with the default settings, which grants no leases."""

import itertools
import time


def test_cells_come_early_but_every_read_asks(store, name, other):
    array = store.create_array(name, (40, 64), "int32", chunks=(1, 16))
    array[...] = 1
    writer = other()
    deadline = time.monotonic() + 60
    for sweep in itertools.count():
        for step in range(40):
            writer[step, 0] = value = -step - 40 * sweep
            assert array[step].tolist() == [value] + [1] * 63
            time.sleep(0.01)
        if array.stats().ahead_bytes > 0:
            break
        assert time.monotonic() < deadline, "nothing was read ahead"
    assert array.stats().already_there == 0
