"""Read-ahead on a cluster with the default settings, which grants no leases."""

import time


def test_cells_come_early_but_every_read_asks(store, name, other):
    array = store.create_array(name, (40, 64), "int32", chunks=(1, 16))
    array[...] = 1
    writer = other()
    for step in range(40):
        writer[step, 0] = -step
        assert array[step].tolist() == [-step] + [1] * 63
        time.sleep(0.01)
    assert array.stats().ahead_bytes > 0
    assert array.stats().already_there == 0
