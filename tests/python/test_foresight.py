"""dask, samplers and `ds.upwell.stream` say what they will read, and get what they asked for."""

import asyncio
import functools
import gc
import itertools
import multiprocessing
import time

import dask
import distributed
import numpy as np
import pytest
import xarray as xr
from loading import after, announced, count_foreseen, pause, window, work
from xarray.testing import assert_allclose, assert_identical

import upwell
from upwell._xarray.cells import deliveries

STEPS = 48


@pytest.fixture(scope="module")
def store():
    """Its own, so that other tests' reads teach its nodes nothing."""
    with upwell.local_cluster(nodes=3, memory="128MiB", disk="1GiB") as cluster:
        yield cluster


@pytest.fixture
def url(store, name):
    rng = np.random.default_rng(0)
    dims, shape = ("time", "level", "y", "x"), (STEPS, 6, 30, 40)
    data = xr.Dataset(
        {key: (dims, rng.integers(0, 999, shape) / 2) for key in "tu"},
        {"time": xr.date_range("2030", periods=STEPS, freq="5D"), "y": np.arange(30)},
    )
    packing = {"t": {"dtype": "i2", "scale_factor": 0.5, "_FillValue": -1}}
    upwell.to_upwell(data, store.url(name), chunks={"time": 1, "y": 20}, encoding=packing)
    return store.url(name)


def cells_read(data, job):
    before = data.upwell.stats().read_bytes
    return job(), data.upwell.stats().read_bytes - before


POINTS = xr.DataArray([3, 29, 3, 17], dims="station")
SELECTIONS = [
    {"y": POINTS, "x": POINTS},
    {"y": 25, "time": slice(None, None, -3)},
    {"level": [5, 0], "y": [21], "x": slice(4, 6)},
    {"time": 3, "level": 1, "y": 2, "x": 0},
    {"time": POINTS, "y": POINTS.expand_dims(copy=2)},
]


@pytest.mark.parametrize(
    "selection", [*SELECTIONS, {"time": POINTS, "level": 0, "y": POINTS, "x": 1}]
)
@pytest.mark.parametrize("kind", ["S3", "U3"])
def test_dask_selects_from_text_that_is_stored_as_characters(
    store, name, tmp_path, kind, selection
):
    text = np.random.default_rng(0).integers(0, 999, (30, 6, 30, 30))
    data = xr.Dataset({"flag": (("time", "level", "y", "x"), text.astype(kind))})
    data.to_netcdf(tmp_path / "a.nc", encoding={"flag": {"dtype": "S1"}})
    upwell.import_files([str(tmp_path / "a.nc")], store, name)
    got = xr.open_dataset(store.url(name), chunks={}).flag.isel(selection)
    assert got.values.tolist() == data.flag.isel(selection).values.tolist()


@pytest.mark.parametrize("selection", SELECTIONS)
def test_dask_reads_only_what_is_selected(url, selection):
    chunked, plain = xr.open_dataset(url, chunks={}), xr.open_dataset(url)
    got, size = cells_read(chunked, chunked.isel(x=slice(1, None)).isel(selection).compute)
    want, least = cells_read(plain, plain.isel(x=slice(1, None)).isel(selection).compute)
    assert_identical(got, want)
    assert size <= 2 * least < xr.load_dataset(url).nbytes / 5


JOBS = [
    lambda t: t.groupby("time.month").mean(),
    lambda t: (t.groupby("time.month") - t.groupby("time.month").mean()).std("time"),
    lambda t: t.rolling(time=3).mean().max("time"),
]


@pytest.mark.parametrize("inline", [False, True])
@pytest.mark.parametrize("job", JOBS)
def test_every_read_of_dask_is_foreseen(url, job, inline):
    ds = xr.open_dataset(url, chunks={}, inline_array=inline)
    levels = {"level": [0, 1, 4], "y": slice(None, None, -1)}
    before, reads = count_foreseen(), sum(ds.upwell.stats().reads.values())
    with dask.config.set(scheduler="threads", num_workers=2):
        got = job(ds.t.isel(levels)).compute()
    assert_allclose(got, job(xr.load_dataset(url).t.isel(levels)))
    assert count_foreseen() - before == sum(ds.upwell.stats().reads.values()) - reads >= STEPS


@pytest.mark.parametrize("job", JOBS)
def test_dask_finds_its_blocks_there(url, job):
    ds = xr.open_dataset(url, chunks={})
    cells = ds.t.isel(level=[0, 1, 4], y=slice(None, None, -1))
    with dask.config.set(scheduler="threads", num_workers=2):
        job(cells.copy(data=cells.data.map_blocks(pause, meta=cells.data._meta))).compute()
    assert ds.upwell.stats().already_there >= STEPS


def test_a_computation_that_fails_withdraws_its_reads(url):
    def fail(block):
        assert deliveries
        raise KeyboardInterrupt

    cells = xr.open_dataset(url, chunks={}).u.data
    with pytest.raises(KeyboardInterrupt):
        cells.map_blocks(fail, meta=cells._meta).compute(scheduler="sync")
    gc.collect()
    assert not deliveries


def test_distributed_announces_its_reads_until_they_are_cancelled(url):
    with distributed.Client(n_workers=1, threads_per_worker=1, dashboard_address=None) as client:
        ds = xr.open_dataset(url, chunks={})
        client.run(count_foreseen)
        assert_allclose(ds.u.mean("y").compute(), xr.load_dataset(url).u.mean("y"))
        assert sum(client.run(count_foreseen).values()) >= STEPS
        assert sum(ds.upwell.stats().reads.values()) >= STEPS
        assert client.run_on_scheduler(announced) == 0
        go_on, cells = distributed.Event(), ds.t.data
        future = client.compute(
            cells.map_blocks(functools.partial(after, go_on), meta=cells._meta).sum()
        )
        while not client.run_on_scheduler(announced):
            time.sleep(0.01)
        future.cancel()
        while client.run_on_scheduler(lambda dask_scheduler: len(dask_scheduler.tasks)):
            time.sleep(0.01)
        assert client.run_on_scheduler(announced) == 0
        go_on.set()


@pytest.mark.parametrize("chunks", [None, {}])
def test_a_stream_gives_decoded_samples(url, chunks):
    ds, want = xr.open_dataset(url, chunks=chunks), xr.load_dataset(url)
    order = np.random.default_rng(1).permutation(STEPS).tolist() * 2
    before = count_foreseen()
    for step, sample in zip(order, ds.upwell.stream(map(window, order)), strict=True):
        assert_identical(pause(sample), want.isel(window(step)))
    assert count_foreseen() - before == len(order) * len(ds)
    assert ds.upwell.stats().already_there >= len(order)


def test_a_stream_is_never_stale(store, name, url):
    samples = xr.open_dataset(url).u.upwell.stream({"time": 0} for _ in itertools.count())
    for value in range(5):
        store[f"{name}/u"][0] = value
        assert (next(samples) == value).all()


@pytest.mark.parametrize("start", ["fork", "spawn"])
def test_every_read_of_a_loaders_workers_is_foreseen(url, start):
    """As in PyTorch, batches go to the workers in turn, two ahead for each."""
    ds, want, context = (
        xr.open_dataset(url),
        xr.load_dataset(url),
        multiprocessing.get_context(start),
    )
    order = np.random.default_rng(2).permutation(STEPS).tolist()
    sampler = ds.upwell.sampler(order, window, batch_size=3, num_workers=2)
    queues = [(context.Queue(), context.Queue()) for _ in range(2)]
    for pair in queues:
        context.Process(target=work, args=(ds, *pair), daemon=True).start()
    indices, samples = iter(sampler), []
    for turn in range(-4, len(sampler) // 3):
        samples += queues[turn % 2][1].get(timeout=60) if turn >= 0 else []
        queues[turn % 2][0].put(list(itertools.islice(indices, 3)) or None)
    for step, sample in zip(order, samples, strict=True):
        assert_identical(sample, want.isel(window(step)))
    assert sum(done.get(timeout=60) for _, done in queues) == STEPS * len(ds)


@pytest.mark.skipif(not hasattr(xr.Dataset, "load_async"), reason="this xarray is too old")
def test_a_dataset_loads_without_blocking_an_event_loop(url):
    ds, want = xr.open_dataset(url, create_default_indexes=False), xr.load_dataset(url)
    for selection in SELECTIONS:
        got = asyncio.run(ds.isel(selection).load_async())
        assert_allclose(got, want.isel(selection))


@pytest.mark.parametrize("index", [np.s_[[0, 1, 4], 2:], np.s_[:, ::-1]])
def test_an_arrays_stream_fetches_any_index_ahead(store, name, url, index):
    array = store[f"{name}/u"]
    want, blocks = array[...], array.stream((step, *index) for step in range(STEPS))
    while not array.stats().ahead_bytes:
        time.sleep(0.01)
    for step, block in enumerate(blocks):
        np.testing.assert_array_equal(block, want[(step, *index)])


def test_a_streamed_list_follows_an_array_that_grows(store, name):
    array = store.create_array(name, (2, 3, 2), "i4", chunks=(1, 3, 2))
    blocks = array.stream([np.s_[0, [0, 2]], np.s_[1, [0, 2]], np.s_[-1, [0, 2]]])
    assert next(blocks).shape == (2, 2)
    array.resize((2, 3, 5))
    assert next(blocks).shape == (2, 5)
    array.append(np.full((3, 5), 7))
    assert (next(blocks) == 7).all()
