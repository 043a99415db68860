"""A second layout is finished, and stays true, when a node that builds it dies."""

import numpy as np
from harness import wait_until


def test_a_node_dies_while_a_layout_is_built_and_its_steps_are_overwritten(make_cluster):
    cluster = make_cluster(nodes=4, memory="32MiB")
    cells = np.random.default_rng(3).random((600, 128, 128), "f4")
    array = cluster.connect().create_array(
        "sst", cells.shape, "f4", chunks=(1, 128, 128), dims=("time", "y", "x")
    )
    array[...] = cells
    chunks = {"time": 64, "y": 16, "x": 16}
    array.add_layout(chunks, wait=False)
    for step in range(0, 600, 29):
        if step == 58:
            cluster.kill("node-2")
        array[step, 5] = cells[step, 5] = step
        np.testing.assert_array_equal(array[:, 5, 70], cells[:, 5, 70])
    array.add_layout(chunks)
    wait_until(lambda: array.layouts[0].steps_behind == 0)
    for corner in range(0, 128, 16):
        key = np.s_[:, :16, corner : corner + 16]
        np.testing.assert_array_equal(array[key], cells[key])

    cluster.run("flush")
    cluster.down()
    cluster.up()
    assert cluster.connect().open("sst").layouts[0].built
    np.testing.assert_array_equal(cluster.connect().open("sst")[:, 5, 70], cells[:, 5, 70])
