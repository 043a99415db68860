"""Ranks hand over their tiles, and the step appears whole or not at all."""

import subprocess
import sys
import time
import uuid

import numpy as np
import pytest

import upwell


@pytest.fixture
def field(store, name):
    return store.create_array(name, (0, 3, 50), "i4", dims=("time", "y", "x"), chunks=(1, 2, 16))


def join(store, ranks=3, key=None, **options):
    key, cluster = key or uuid.uuid4().hex, upwell.connect(store.address, **options)
    return [cluster.collective(key=key, rank=rank, ranks=ranks) for rank in range(ranks)]


def hand_over(steps, field, step, row, cells):
    with steps.part() as part:
        part.resize(field, time=step + 1)
        part.write(field, np.s_[step, row], cells)
        part.publish(field, step)


def test_a_step_shows_only_once_the_last_rank_has_come(store, field):
    ranks, tile = join(store), np.empty(50, "i4")
    for step in range(3):
        for row, steps in enumerate(ranks):
            time.sleep(0.05)
            assert field.shape[0] == step and all(earlier.busy for earlier in ranks[:row])
            tile[:] = 10 * step + row
            hand_over(steps, field, step, row, tile)
            tile[:] = -1
        for steps in ranks:
            steps.wait()
        assert field.latest() == step
    assert (field[...] == np.add.outer([0, 10, 20], [0, 1, 2])[..., None]).all()


def test_a_rank_that_never_comes_fails_the_others(store, field):
    ranks = join(store, timeout=2)
    for row in (0, 2):
        hand_over(ranks[row], field, 0, row, 7)
    failures = []
    for row in (0, 2):
        with pytest.raises(upwell.Unavailable) as failure:
            ranks[row].wait()
        failures.append(str(failure.value))
    assert any("such as rank 1" in failure for failure in failures)
    hand_over(ranks[1], field, 0, 1, 7)
    with pytest.raises(upwell.Unavailable, match="gave the collective write up"):
        ranks[1].wait()
    assert field.shape[0] == 0


@pytest.mark.parametrize("row", [9, "raises"])
def test_a_rank_that_fails_tells_the_others_and_the_next_step_works(store, field, row):
    good, bad = join(store, ranks=2, timeout=600)
    hand_over(good, field, 0, 0, 1)
    with pytest.raises((IndexError, ZeroDivisionError)):
        with bad.part() as part:
            part.write(field, (0, row), 1 / (row == 9))
        bad.wait()
    with pytest.raises(upwell.Unavailable, match="gave the collective write up"):
        good.wait()
    for number, steps in enumerate((good, bad)):
        hand_over(steps, field, 0, number, 5)
    good.wait()
    assert field[0, :, 0].tolist() == [5, 5, 0]


def test_a_key_that_is_used_again_saves_nothing_and_says_so(store, field):
    key = uuid.uuid4().hex
    (first,), (second,) = join(store, 1, key), join(store, 1, key)
    hand_over(first, field, 0, 0, 1)
    first.wait()
    hand_over(second, field, 0, 0, 2)
    with pytest.raises(upwell.AlreadyExists, match="new key"):
        second.wait()
    assert field[0, 0, 0] == 1


MODEL = """
import os, sys, numpy as np, upwell
from mpi4py import MPI

cluster, rank = upwell.connect(sys.argv[1]), MPI.COMM_WORLD.rank
field, steps = cluster[sys.argv[2]], cluster.collective(MPI.COMM_WORLD)
for step in range(5):
    with steps.part() as part:
        part.resize(field, time=step + 1)
        part.write(field, np.s_[step, rank], np.full(50, 1 + step))
        if (step, rank) == (3, 1):
            steps.wait()
            os.kill(os.getpid(), 9)
"""


def test_a_rank_that_is_killed_under_mpirun_leaves_only_whole_steps(store, field):
    mpirun = ["mpirun", "--allow-run-as-root", "--oversubscribe", "-n", "3"]
    local = ["--mca", "pml", "ob1", "--mca", "btl", "self,vader"]
    command = [*mpirun, *local, sys.executable, "-c", MODEL, store.address, field.name]
    done = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert "Killed" in done.stderr + done.stdout
    assert field.shape[0] == 3 and (field[...].T == [1, 2, 3]).all()
