"""Snapshots and collective writes, in forked children and in copies of their handles."""

import copy
import gc
import multiprocessing
import pickle
import time

import pytest

pytestmark = pytest.mark.filterwarnings("ignore:.*fork")


def in_fork(work):
    child = multiprocessing.get_context("fork").Process(target=work)
    child.start()
    child.join(60)
    child.kill()
    assert child.exitcode == 0


def test_a_forked_child_leaves_its_parents_snapshot(ocean):
    def work():
        with frozen:
            assert frozen[0, 0, 1] == 1

    with ocean.snapshot() as frozen:
        ocean[0] = -1
        in_fork(work)
        assert frozen[0, 0, 2] == 2


def test_a_snapshot_ends_with_the_last_copy_of_its_handle(store, ocean):
    frozen = ocean.snapshot()
    name = frozen._session.snapshot.info.name
    copies = [pickle.loads(pickle.dumps(frozen)), copy.deepcopy(frozen)]
    ocean[0] = -1
    del frozen
    gc.collect()
    assert [handle[0, 0, 1] for handle in copies] == [1, 1]
    del copies
    gc.collect()
    deadline = time.monotonic() + 40  # Sooner than it would expire.
    while name in (info.name for info in store._session.client.list_snapshots()):
        assert time.monotonic() < deadline
        time.sleep(0.05)


def test_a_collective_writes_in_a_forked_child(store, ocean):
    def work():
        with steps, steps.part() as part:
            part.write(ocean, 0, -1)

    steps = store.collective()
    in_fork(work)
    assert (ocean[0] == -1).all()
