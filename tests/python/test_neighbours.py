"""What dask and xarray keep, share or rename never changes a value, or stops a dataset opening."""

import subprocess
import sys
import threading
from functools import partial

import dask
import dask.array as da
import dask.bag as db
import distributed
import numpy as np
import pytest
import xarray as xr
from loading import count_foreseen

import upwell


@pytest.fixture
def field(store, name):
    array = store.create_array(name, (8, 2), "f8", dims=("time", "x"), chunks=(2, 2))
    array[:] = 1
    return array


@pytest.fixture(scope="module")
def client():
    options = {"host": "127.0.0.1", "dashboard_address": "127.0.0.1:0", "set_as_default": False}
    with distributed.Client(n_workers=1, threads_per_worker=1, **options) as client:
        yield client


def from_function(read):
    return da.map_blocks(read, chunks=((8,), (2,)), meta=np.empty((0, 0)))


def from_cluster(cluster, name):
    return dask.delayed(lambda clusters: clusters[0][name][:])([cluster])


def reader_of(array):
    class Base:
        def __call__(self):
            return array[:]

    class Reader(Base):
        pass

    return Reader()


OPENINGS = [
    lambda array: xr.open_dataset(array, chunks={}),
    lambda array: xr.open_dataarray(array, chunks={}, inline_array=True) + 0,
    lambda array: xr.open_dataarray(array).chunk(time=4).isel(time=[0, 5]),
    lambda array: xr.open_dataarray(array, chunks={}).mean().data,
    lambda array: da.from_array(array),
    lambda array: dask.delayed(np.mean)(da.from_array(array)),
    lambda array: from_function(partial(np.array, array)),
    lambda array: from_function(lambda: array[:]),
    lambda array: from_cluster(upwell.Cluster(array._session), array.name),
    lambda array: dask.delayed(reader_of(array))(),
]


def values(lazy):
    (done,) = dask.compute(lazy)
    return set(np.ravel(done.to_dataarray() if isinstance(done, xr.Dataset) else done))


@pytest.mark.parametrize("opening", OPENINGS)
@pytest.mark.parametrize("way", ["threads", "method", "client"])
def test_a_persisted_copy_leaves_its_original_fresh(field, client, opening, way):
    with dask.config.set(scheduler="threads" if way == "threads" else client):
        lazy = opening(field)
        kept = client.persist(lazy) if way == "client" else lazy.persist()
        assert values(kept) == {1}
        field[:] = 3
        assert (values(lazy), values(kept), values(lazy - kept)) == ({3}, {1}, {2})
        assert values(lazy.persist()) == {3}


@pytest.mark.parametrize("way", ["threads", "method", "client"])
@pytest.mark.parametrize(
    "then",
    [
        lambda bag: bag,
        lambda bag: bag.filter(bool),
        lambda bag: bag.map(lambda total: [total]).flatten(),
        lambda bag: bag.map_partitions(np.fromiter, float),
    ],
)
def test_a_persisted_bag_can_be_used_again(field, client, then, way):
    with dask.config.set(scheduler="threads" if way == "threads" else client):
        lazy = then(db.range(8, npartitions=2).map(lambda step: field[step].sum()))
        kept = client.persist(lazy) if way == "client" else lazy.persist()
        assert kept.sum().compute() == 16
        field[:] = 3
        assert [bag.sum().compute() for bag in (kept, lazy, kept)] == [16, 48, 16]


@pytest.mark.parametrize("way", ["threads", "method", "client"])
@pytest.mark.parametrize("then", [lambda frame: frame, lambda frame: frame[0].mean()])
def test_dataframes_that_are_persisted_in_turn_stay_apart(field, client, then, way):
    pytest.importorskip("pyarrow")
    persist = client.persist if way == "client" else lambda lazy: lazy.persist()
    with dask.config.set(scheduler="threads" if way == "threads" else client):
        lazy = then(da.from_array(field, chunks=2).to_dask_dataframe())
        assert values(old := persist(lazy)) == {1}
        field[:] = 3
        new = persist(lazy)
        assert [*map(values, (old, new, new - old, lazy - old))] == [{1}, {3}, {2}, {2}]


@pytest.mark.parametrize("opening", [lambda array: array, partial(xr.open_dataarray, cache=False)])
def test_a_scattered_handle_is_read_afresh(field, client, opening):
    def total(cells):
        return float(np.sum(cells[:]))

    (sent,) = client.scatter([opening(field)])
    lazy = dask.delayed(total)(sent) + 0

    def start():
        calls = [client.submit(total, sent), *client.map(total, [sent]), client.compute(lazy)]
        return [*calls, *client.futures_of(client.persist(lazy))]

    graph = lazy.__dask_graph__()
    running = client.get(graph, list(graph), sync=False)  # It holds every result.
    client.gather(running)
    earlier = start()
    assert client.gather(earlier) == [16] * 4
    field[:] = 3
    assert client.gather(start()) == [48] * 4


class OldCellsError(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=OldCellsError, reason="see the README's known issues")
@pytest.mark.parametrize("opens", ["the same task", "an earlier task"])
def test_a_handle_that_a_task_has_made_is_read_afresh(store, field, client, opens):
    def connect(address, name):
        return upwell.connect(address)[name]

    def total(*where):
        return (connect(*where) if opens == "the same task" else where[0])[:].sum()

    where = [store.address, field.name]
    if opens == "an earlier task":
        where = [client.submit(connect, *where)]
    earlier = client.submit(total, *where)
    assert earlier.result() == 16
    field[:] = 3
    assert client.submit(total, *where, pure=False).result() == 48
    if client.submit(total, *where).result() == earlier.result():
        raise OldCellsError


def test_calls_without_a_handle_are_still_shared(field, client):
    _, numbers = client.scatter(field), client.scatter(np.arange(3))
    assert client.submit(np.sum, numbers).key == client.submit(np.sum, numbers).key


def shuffled(array):
    return xr.open_dataarray(array, chunks={}).data.rechunk((8, 1), method="p2p") + 0


@pytest.mark.parametrize("opening", [*OPENINGS, shuffled])
@pytest.mark.parametrize("optimize", [False, True])
def test_a_computation_takes_no_blocks_from_one_that_runs(field, client, opening, optimize):
    lazy = opening(field)
    graph = lazy.__dask_graph__()
    running = client.get(graph, list(graph), sync=False)  # It holds every block.
    first = client.compute(lazy, optimize_graph=optimize)
    client.gather([*running, first])
    field[:] = 3
    second = client.compute(lazy, optimize_graph=optimize)
    with dask.config.set(scheduler=client):
        assert [*map(values, (first.result(), second.result(), lazy))] == [{1}, {3}, {3}]
        assert values(lazy.persist(optimize_graph=optimize)) == {3}


@pytest.mark.parametrize("optimize", [False, True])
def test_a_shuffle_takes_blocks_from_elsewhere_too(field, client, optimize):
    joined = da.concatenate([da.zeros((8, 2), chunks=2) + 2, da.from_array(field, chunks=2)])
    with dask.config.set({"array.chunk-size": 32}):  # Or dask would merge the blocks first.
        series = client.compute(joined.rechunk((16, 1), method="p2p"), optimize_graph=optimize)
    assert series.result()[:, 1].tolist() == [2] * 8 + [1] * 8


def test_a_call_is_not_taken_for_an_earlier_one(field, client):
    def total(cells):
        return float(cells.sum().compute(scheduler="sync"))

    lazy = xr.open_dataarray(field, chunks={})
    earlier = [client.submit(total, lazy), *client.map(total, [lazy])]
    assert client.gather(earlier) == [16, 16]
    field[:] = 3
    assert client.gather([client.submit(total, lazy), *client.map(total, [lazy])]) == [48, 48]


def test_what_is_persisted_beside_cells_keeps_its_name(field, client):
    plain = dask.delayed(sum)([1, 2])
    kept, cells = client.persist([plain, da.from_array(field)])
    client.gather(client.futures_of(cells))
    assert [future.key for future in client.futures_of(kept)] == [plain.key]


def test_a_computation_keeps_its_annotations_and_its_other_results(field, client):
    with dask.annotate(workers="nobody"):
        stuck = client.compute(da.from_array(field).sum(), optimize_graph=False)
    both = client.compute([dask.delayed(sum)([1, 2]), da.from_array(field).sum()])
    assert (client.gather(both), stuck.status) == ([3, 16], "pending")


BOUND_EARLY = """
from dask import persist
import sys, dask.array as da, upwell
field = upwell.connect(sys.argv[1])[sys.argv[2]]
lazy = da.from_array(field)
(kept,), (plain,) = persist(lazy, scheduler="sync"), persist(da.ones(2), traverse=False)
field[:] = 3
print((lazy - kept).mean().compute(), plain.sum().compute())
"""


def test_persist_may_be_imported_before_upwell(store, field):
    command = [sys.executable, "-c", BOUND_EARLY, store.address, field.name]
    assert subprocess.check_output(command, text=True) == "2.0 2.0\n"


NEVER_TOKENIZED = """
import sys, upwell
field = upwell.connect(sys.argv[1])[sys.argv[2]]
assert "dask" not in sys.modules
import dask, dask.array as da, distributed

with distributed.Client(n_workers=1, processes=False, dashboard_address=None):
    lazy = da.from_array(field, name=False).mean(), dask.delayed(lambda: field[:].mean())()
    distributed.wait(kept := dask.persist(*lazy))
    field[:] = 3
    print(*(one.compute() for one in (*lazy, *kept)))
"""


def test_cells_are_fresh_though_dask_never_asks_for_their_token(store, field):
    command = [sys.executable, "-c", NEVER_TOKENIZED, store.address, field.name]
    assert subprocess.check_output(command, text=True) == "3.0 3.0 1.0 1.0\n"


def test_a_result_that_is_held_leaves_its_original_fresh(field, client):
    lazy = xr.open_dataarray(field, chunks={}).data.mean()
    held = client.compute(lazy)
    assert held.result() == 1
    field[:] = 3
    assert client.compute(lazy).result() == 3


def test_computations_that_overlap_are_foreseen_and_so_are_later_ones(field):
    lazy = xr.open_dataarray(field, chunks={})
    began, go_on = threading.Event(), threading.Event()
    other = dask.delayed(lambda: (began.set(), go_on.wait()), name="other")()
    thread = threading.Thread(target=other.compute, kwargs={"scheduler": "sync"})
    before = count_foreseen()

    def end_other(block):
        go_on.set()
        thread.join()
        return block

    thread.start()
    began.wait()
    lazy.data.map_blocks(end_other, meta=np.empty((0, 0))).compute(scheduler="sync")
    lazy.compute(scheduler="sync")
    assert count_foreseen() - before == 2 * lazy.data.npartitions


WITHOUT_NAMES = """
import sys, dask.array, dask.task_spec, distributed, xarray as xr
from xarray.coding import variables
from xarray.core import indexing

for name in sys.argv[2:]:
    exec(f"del {name}")
for chunks in (None, {}):
    ds = xr.open_dataarray(sys.argv[1], chunks=chunks)
    assert ds.isel(time=slice(3)).sum() == 6 and ds.upwell.sum() == 16
    assert [sample.sum() for sample in ds.upwell.stream([{"time": 1}])] == [2]
    assert list(ds.upwell.sampler([1], lambda step: {"time": step})) == [1]
    ds.upwell.stats()
"""


@pytest.mark.parametrize(
    "names",
    [
        "variables._apply_mask variables._scale_offset_decoding distributed.Scheduler._instances",
        "dask.task_spec.Alias indexing.DaskIndexingAdapter._vindex_get",
    ],
)
def test_private_names_are_needed_only_for_speed(store, name, names):
    store.create_array(name, (8, 2), "f8", dims=("time", "x"), attrs={"units": "m"})[:] = 1
    subprocess.run(
        [sys.executable, "-c", WITHOUT_NAMES, store.url(name), *names.split()], check=True
    )


@pytest.mark.parametrize("compute", [True, False])
@pytest.mark.parametrize(
    "change",
    [
        lambda ds: ds.isel(time=slice(None, None, -1)),
        lambda ds: ds.roll(time=3) - ds.mean(),
        lambda ds: ds.assign(u=ds.v.compute(), v=ds.u),
    ],
)
def test_blocks_never_read_what_other_blocks_have_overwritten(store, name, change, compute):
    data = xr.Dataset({"u": ("time", np.arange(8.0)), "v": ("time", np.arange(8.0) ** 2)})
    upwell.to_upwell(data, url := store.url(name), chunks={"time": 2})
    with dask.config.set(scheduler="sync"):
        changed = change(xr.open_dataset(url, chunks={}))
        dask.compute(upwell.to_upwell(changed, url, mode="r+", atomic=False, compute=compute))
    xr.testing.assert_equal(xr.load_dataset(url), change(data))


def reused(make, wrap):
    """One buffer, which holds each pair of steps in turn."""
    buffer = make([0, 0])
    for step in range(7):
        buffer[:] = step, step + 1
        yield wrap(buffer)


@pytest.mark.parametrize("make", [list, np.array])
def test_keys_mean_what_they_held_when_they_were_given(field, make):
    field[:] = np.arange(8)[:, None]
    data, pairs = xr.open_dataarray(field), [[step, step + 1] for step in range(7)]
    streams = [
        field.stream(reused(make, lambda steps: (steps, 0))),
        (block for _, block in field.sweep(time=reused(make, lambda steps: steps), x=0)),
        data.upwell.stream(reused(make, lambda steps: {"time": steps, "x": 0})),
        data.upwell.sampler(reused(make, lambda steps: steps), lambda steps: {"time": steps}),
    ]
    for stream in streams:
        assert [np.asarray(block).tolist() for block in stream] == pairs


@pytest.mark.parametrize("workers", [0, 2])
def test_a_sampler_gives_its_keys_as_they_are(field, workers):
    keys = [0.5, "3", (1, 2), True, object(), 7]
    sampler = xr.open_dataarray(field).upwell.sampler(
        keys, lambda _: {"time": 0}, num_workers=workers
    )
    assert [(key, repr(key)) for key in sampler] == [(key, repr(key)) for key in keys]


def test_a_sweep_refuses_a_mask(field):
    with pytest.raises(TypeError, match="not a mask"):
        list(field.sweep(time=np.arange(8) > 3))


def test_delayed_blocks_can_be_persisted(store, name, url):
    (sst := store.create_array(f"{name}/sst", 2, "i4", dims="x"))[:] = [1, 2]
    blocks = dask.persist(*xr.open_dataset(url, chunks=1).sst.data.to_delayed())
    sst[:] = 0
    assert [block.compute().item() for block in blocks] == [1, 2]
