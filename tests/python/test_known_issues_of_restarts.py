"""Known issues of restarts, nests and tickets. journal/attempts.md says what was tried.

Only each test's last check may fail as expected, so the set-ups assert nothing.
"""

import contextlib

import numpy as np
import pytest
from test_steps import add, new_run, opened

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="see the README's known issues"
)


def test_a_rank_that_shares_its_process_and_unpublishes_late_erases_no_tile(store, name):
    run = new_run(store, name)
    for rank in range(2):
        run.unpublish(3)
        run["sst"][3, rank] = 7
        with contextlib.suppress(ValueError):
            run.publish(3)
    assert run["sst"][3, :2].tolist() == [7, 7]


def test_a_cycle_is_not_finished_while_its_finer_nest_is_behind(store, name):
    store.create_group(name).set_cycles("run%n", steps=3)
    run = new_run(store, f"{name}/run1", ())
    nest = new_run(run, "nest", ())
    run.set_members("nest")
    add(nest, 0, 2, 4)
    run.resize(time={"time": [0, 6, 12]})
    for step in range(3):
        run["sst"][step] = 1
        run["sst"].publish(step)
    assert not run.finished


def test_a_step_of_over_a_million_chunks_is_emptied_by_its_first_write(store, name):
    heat = store.create_array(name, (1, 1100, 1000), "u1", dims=("time", "y", "x"), chunks=(1,) * 3)
    heat[0, 0, 0] = 1
    heat.unpublish(0)
    heat[0, 0, 1] = 2
    assert heat[0, 0, 0] == 0


def test_a_late_variable_that_the_model_writes_first_shows_though_it_takes_no_step(store, name):
    run = new_run(store, name)
    ice = run.create_array("ice", (4, 4), "f4", dims=("time", "x"))
    run.unpublish(3)
    ice[3] = run["sst"][3] = 7
    run.publish(3)
    assert (opened(run).ice[3] == 7).all()


def test_a_ticket_of_another_order_spares_a_new_step_that_another_client_is_writing(store, name):
    run = new_run(store, name, order="x")
    with store.prepare() as part:
        part.resize(run["sst"], time=5)
        part.write(run["sst"], np.s_[4, :2], 24)
    run.resize(time={"time": [30]})
    run["sst"][4] = 30
    with contextlib.suppress(ValueError):
        store.commit([part.ticket])
    assert run["sst"][4].tolist() == [30] * 4


def test_a_nest_and_its_run_come_back_with_one_attempt_after_two_restarts(store, name):
    run = new_run(store, name)
    nest = new_run(run, "nest")
    run.set_members("nest")
    run.unpublish(2)
    run.publish(2)
    nest["sst"][3] = 7
    run.unpublish(3)
    with contextlib.suppress(ValueError):
        run.publish(3)
    assert run.latest() == 2
