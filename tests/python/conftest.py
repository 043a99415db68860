"""One cluster serves the tests of a process. Each test works under a name of its own."""

import gc
import time
import uuid

import dask.base
import hypothesis
import numpy as np
import pytest

import upwell

hypothesis.settings.register_profile(
    "upwell",
    derandomize=True,
    database=None,
    deadline=None,
    suppress_health_check=list(hypothesis.HealthCheck),
)
hypothesis.settings.load_profile("upwell")


def pytest_collection_finish():
    """Or the collection after each test would go through all modules, for a tenth of a second."""
    gc.freeze()


@pytest.fixture(scope="session")
def store():
    with upwell.local_cluster(nodes=3, memory="128MiB", disk="1GiB") as cluster:
        yield cluster


@pytest.fixture(autouse=True)
def _close_forgotten_files():
    """Or any thread of a later test may close one while another is inside HDF5."""
    yield
    gc.collect()


@pytest.fixture(autouse=True)
def _leave_dask_as_it_was():
    """Or later tests would depend on their order. xarray, too, takes its locks from the default."""
    before = dask.base.get_scheduler()
    yield
    assert dask.base.get_scheduler() == before, "it changed dask's default scheduler"


@pytest.fixture
def name(store):
    name = f"test-{uuid.uuid4().hex[:8]}"
    yield name
    if name in store:
        store.delete(name)
    store.purge(name)
    deadline = time.monotonic() + 30  # A failed attempt is removed in the background.
    while unfinished := set(store.list(hidden=True)) - set(store.list()):
        if time.monotonic() > deadline:
            store.delete(".staging")
            pytest.fail(f"it left {unfinished} behind")
        time.sleep(0.05)


@pytest.fixture
def url(store, name):
    return store.url(name)


@pytest.fixture
def ocean(store, name):
    """Holds 0, 1, 2, ... in C order, in chunks that do not divide it."""
    array = store.create_array(
        name, (6, 7, 9), "float32", chunks=(2, 3, 4), dims=("time", "y", "x")
    )
    array[...] = np.arange(6 * 7 * 9).reshape(6, 7, 9)
    return array


@pytest.fixture
def other(store, name):
    """Opens the test's array or group through another connection."""
    return lambda **options: upwell.connect(store.address).open(name, **options)
