"""A run restarts beside ranks that keep running."""

import time

import numpy as np
import pytest
from plain_runs import add, new_run

import upwell


class Rank:
    def __init__(self, address, name, key, number):
        cluster = upwell.connect(address, timeout=120)
        self.sst, self.tile = cluster[f"{name}/sst"], slice(2 * number, 2 * number + 2)
        self.steps = cluster.collective(key=key, rank=number, ranks=2)

    def write(self, step, value):
        with self.steps.part() as part:
            part.write(self.sst, np.s_[step, self.tile], value)


@pytest.fixture
def run(store, name):
    return new_run(store, name, [0, 6])


@pytest.fixture
def ranks(store, run):
    key = store.new_key()
    return [Rank(store.address, run.name, key, number) for number in range(2)]


def test_ranks_can_restart_from_before_the_window(run, ranks):
    run.retain(2)
    for hour in (12, 18, 24):
        add(run, hour)
    run.unpublish(1)
    for step in (1, 3):
        for rank in ranks:
            rank.write(step, 200 + step)
    for rank in ranks:
        rank.steps.close()
    assert run["sst"][3].tolist() == [203] * 4


def test_the_last_rank_may_be_the_one_that_restarts_the_run(run, ranks):
    ranks[0].write(1, 99)
    time.sleep(1)
    run.unpublish(1)
    ranks[1].write(1, 99)
    for rank in ranks:
        rank.steps.close()
    assert run["sst"][1].tolist() == [99] * 4
