"""Writers that `flush_time` holds back for long."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np


def test_tickets_do_not_go_stale_while_their_commits_wait_for_the_archive(make_cluster):
    # The archive needs three windows for these cells.
    cluster = make_cluster(nodes=2, archive_rate="1MiB/s", flush_time="1s", write_window="6s")
    db = cluster.connect()
    steps = db.create_array("steps", (18, 2**18), "int32", chunks=(1, 2**18), codec="none")
    cells = np.random.default_rng(1).integers(2**31, size=steps.shape, dtype="int32")

    def write(step):
        with db.prepare() as part:
            part.write(steps, step, cells[step])
        db.commit([part.ticket])

    with ThreadPoolExecutor(len(cells)) as pool:
        list(pool.map(write, range(len(cells))))
    np.testing.assert_array_equal(steps[:], cells)
