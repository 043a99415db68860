"""A write takes effect once, and on what it was planned for."""

import contextlib
import itertools
import threading
import time
import uuid
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial

import dask
import dask.array as da
import distributed
import numpy as np
import pytest
import xarray as xr

import upwell
from upwell import _commit, to_upwell
from upwell._files import overwrites
from upwell._staging import Staging
from upwell._xarray import reruns
from upwell._xarray.once import Once


@pytest.fixture
def run(store, name):
    run = store.create_group(name)
    run.create_array("time", 0, "i8", dims="time", attrs={"units": "hours since 2030-01-01"})
    run.create_array("sst", (0, 2), "f4", dims=("time", "x"))
    run.append({"time": 0, "sst": [0, 0]})
    return run


def add_hour(part, run, hour, x=slice(None)):
    part.resize(run, time={"time": [hour]})
    part.write(run["sst"], (-1, x), hour)


def ticket_of(store, build, *arguments):
    with store.prepare() as part:
        build(part, *arguments)
    return part.ticket


def two_ranks(store):
    key = uuid.uuid4().hex
    return [store.collective(key=key, rank=rank, ranks=2) for rank in range(2)]


def hours(run):
    assert (run["time"][:] == run["sst"][:].T).all()
    return run["time"][:].tolist()


def test_tickets_that_add_a_step_are_refused_after_another_append(store, run):
    stale = ticket_of(store, add_hour, run, 12)
    run.append({"time": 6, "sst": [6, 6]})
    with pytest.raises(upwell.InvalidArgument, match="make the parts again"):
        store.commit([stale])
    tickets = [ticket_of(store, add_hour, run, 12, x) for x in range(2)]
    store.commit(tickets)
    with pytest.raises(upwell.AlreadyExists):
        store.commit(tickets)
    assert hours(run) == [0, 6, 12]


def test_ranks_that_add_a_step_never_overwrite_another_append(store, run):
    ranks = two_ranks(store)
    for x, rank in enumerate(ranks):
        with rank.part() as part:
            add_hour(part, run, 6, x)
    for rank in ranks:
        rank.wait()
    with ranks[0].part() as part:
        add_hour(part, run, 18)
    time.sleep(0.5)  # It may commit only if it is planned after the append.
    appended = run.append({"time": 12, "sst": [12, 12]})
    with ranks[1].part():
        pass
    for rank in ranks:
        with contextlib.suppress(upwell.InvalidArgument, upwell.Unavailable):
            rank.wait()
    assert hours(run)[appended.start] == 12


def test_parts_that_add_different_steps_are_refused(store, run):
    tickets = [ticket_of(store, add_hour, run, hour) for hour in (6, 12)]
    with pytest.raises(upwell.InvalidArgument, match="different labels"):
        store.commit(tickets)
    with (
        pytest.raises(upwell.InvalidArgument, match="different labels"),
        store.transaction() as change,
    ):
        change.add_tickets(tickets[:1])
        add_hour(change, run, 12)
    ranks = two_ranks(store)
    for hour, rank in zip((6, 12), ranks, strict=True):
        with rank.part() as part:
            add_hour(part, run, hour)
    for rank in ranks:
        with pytest.raises((upwell.InvalidArgument, upwell.Unavailable)):
            rank.wait()
    assert hours(run) == [0]


@pytest.mark.parametrize("tickets_first", [True, False])
@pytest.mark.parametrize("steps", [-1, 1, slice(1, None)])
def test_indices_see_the_resizes_of_tickets(store, name, steps, tickets_first):
    sst = store.create_array(name, (1, 2), "i4", dims=("time", "x"))
    with store.prepare() as part:
        part.resize(sst, time=2)
        part.write(sst, (1, 1), 20)
    with store.transaction() as change:
        change.add_tickets([part.ticket] * tickets_first)
        change.write(sst, (steps, 0), 21)
        change.add_tickets([part.ticket] * (not tickets_first))
    assert sst[:].tolist() == [[0, 0], [21, 20]]


@pytest.mark.parametrize("parts", ["a|b|a", "aba", "ab|a", "ab|ab|ba", "a|ab|b|ab|a", "ab|ab"])
def test_the_last_edit_of_the_parts_wins(store, ocean, parts):
    def build(part, values):
        part.resize(ocean, time=7)
        for value in values:
            part.set_attrs(ocean, {"quality": value})

    store.commit([ticket_of(store, build, values) for values in parts.split("|")])
    assert ocean.attrs["quality"] == parts[-1]


def test_parts_make_a_name_once_unless_it_was_freed_between(store, name):
    def ticket(*steps):
        edits = upwell._native.Transaction()
        for step, path in steps:
            getattr(edits, step)(f"{name}/{path}", *[{}] * (step == "create_group"))
        return store._session.client.prepare(edits)

    make, remove, other = ("create_group", "a/b"), ("remove", "a"), ("create_group", "c")
    store.commit([ticket(make), ticket(other), ticket(make), ticket(remove), ticket(make)])
    assert f"{name}/a/b" in store


def test_a_ticket_without_cells_commits_once(store, ocean):
    ticket = ticket_of(store, lambda part: part.publish(ocean, 1))
    store.commit([ticket])
    ocean.unpublish(1)
    with pytest.raises(upwell.AlreadyExists):
        store.commit([ticket])
    assert ocean.latest() is None


@pytest.mark.parametrize("kind", ["array", "group"])
def test_a_new_handle_is_to_what_the_call_made(store, name, kind):
    numbers, parent = itertools.count(), store.create_group(name)

    def produce(_):
        while (number := next(numbers)) < 1500:
            with contextlib.suppress(upwell.AlreadyExists):
                if kind == "array":
                    made = parent.create_array("inbox", 1, "i4", attrs={"number": number})
                else:
                    made = parent.create_group("inbox", attrs={"number": number})
                assert made.attrs["number"] == number
            with contextlib.suppress(upwell.NotFound):
                parent.rename("inbox", f"job{number}")

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(produce, range(8)))


def steps(*labels, value=0.0):
    return xr.Dataset({"v": ("time", np.full(len(labels), value))}, {"time": list(labels)})


@pytest.mark.parametrize("atomic", [True, False])
def test_labels_stay_a_condition_however_often_a_write_tries(store, name, url, monkeypatch, atomic):
    to_upwell(steps(0, 6), url, append_dim="time")
    run, write = store[name], _commit.Draft.write

    def overtaken(draft, info, *arguments):
        if info.spec.name.endswith("/v") and draft._attempt <= _commit.CHECKED_ATTEMPTS:
            run["time"][1] = 3
            run["time"][1] = 3 if draft._attempt == _commit.CHECKED_ATTEMPTS else 6
        write(draft, info, *arguments)

    monkeypatch.setattr(_commit.Draft, "write", overtaken)
    with pytest.raises(ValueError, match="changed meanwhile"):
        to_upwell(steps(6, value=1), url, region="auto", atomic=atomic)
    assert run["v"][:].tolist() == [0, 0]


def test_steady_appends_do_not_starve_a_write_by_label(store, name, url, monkeypatch):
    to_upwell(steps(0, 6), url, append_dim="time")
    write, later = _commit.Draft.write, itertools.count(12, 6)

    def overtaken(draft, *arguments):
        store[name].append({"time": next(later), "v": 0})
        write(draft, *arguments)

    monkeypatch.setattr(_commit.Draft, "write", overtaken)
    to_upwell(steps(6, value=1), url, region="auto")
    assert store[name]["v"][:].tolist() == [0, 1, 0]


def test_a_drop_by_date_spares_a_step_that_has_got_another_date(store, run):
    run.append({"time": 6, "sst": [6, 6]})
    plan = store._session.client.plan_drop_dates(run.name, "time", *["2030-01-01T06"] * 2)
    run.unpublish(1)
    run.resize(time={"time": [3]})
    run["sst"][1] = 3
    edits = upwell._native.Transaction()
    edits.extend(plan)
    with pytest.raises(upwell.errors.ShapeChanged):
        store._session.client.commit(edits)
    assert hours(run) == [0, 3]


@pytest.mark.parametrize("given", [slice(0, -2), slice(-2, None), slice(None, -1), -2])
def test_a_drop_refuses_bounds_that_count_from_the_end(ocean, given):
    with pytest.raises(IndexError, match="use retain"):
        ocean.drop(time=given)
    assert not ocean.dropped


def read_by_name(address, name):
    return upwell.connect(address)[name]["v"][:]


@pytest.fixture(scope="module")
def workers():
    options = {"threads_per_worker": 2, "dashboard_address": None, "set_as_default": False}
    with distributed.Client(n_workers=1, processes=False, **options) as client:
        yield client


@pytest.mark.parametrize("source", ["name", "future"])
def test_a_dataset_outlasts_whatever_may_read_it(store, name, url, workers, source):
    to_upwell(steps(0, 6, value=1), url)
    cells = da.from_delayed(dask.delayed(read_by_name)(store.address, name), (2,), float)
    cells = workers.persist(cells) if source == "future" else cells
    pending = to_upwell(steps(0, 6).assign(v=("time", cells + 1)), url, mode="w", compute=False)
    with pytest.raises(ValueError, match="only once the Delayed"):
        to_upwell(steps(6, value=5), url, region="auto")
    assert store[name]["v"][:].tolist() == [1, 1]
    workers.compute(pending).result()
    assert store[name]["v"][:].tolist() == [2, 2]
    to_upwell(steps(6, value=5), url, region="auto")


def put_off(url):
    """Stores ones, and returns what replaces them with twos."""
    to_upwell(xr.DataTree.from_dict({"sea": steps(0, 6, value=1)}), url)
    new = steps(0, 6).assign(v=("time", da.ones(2).map_blocks(lambda block: block * 2)))
    return to_upwell(xr.DataTree.from_dict({"sea": new}), url, mode="w", compute=False)


@pytest.mark.parametrize(
    "write",
    [
        lambda url: to_upwell(xr.Dataset({"ice": 1}), f"{url}/run", mode="a"),
        lambda url: to_upwell(steps(12), f"{url}/run/sea", append_dim="time"),
        lambda url: to_upwell(steps(6), f"{url}/run/sea", region="auto"),
        lambda url: to_upwell(steps(6), f"{url}/run/sea", mode="w"),
        lambda url: to_upwell(steps(6), f"{url}/run/land"),
        lambda url: to_upwell(xr.DataTree.from_dict({"run/sea": steps(6)}), url, region="auto"),
    ],
)
def test_a_dataset_that_waits_to_be_replaced_refuses_other_writes(store, name, url, write):
    pending = put_off(f"{url}/run")
    with pytest.raises(ValueError, match="only once the Delayed"):
        write(url)
    to_upwell(steps(0), f"{url}/run2")
    pending.compute()
    assert store[name]["run/sea/v"][:].tolist() == [2, 2]


@pytest.mark.parametrize(
    "write",
    [
        lambda sea: sea.append({"time": 12, "v": 1}),
        lambda sea: sea.create_array("ice", 2, "f4", dims="time"),
        lambda sea: sea.attrs.update(title="new"),
        lambda sea: sea["v"].__setitem__(1, 5),
    ],
)
def test_a_delayed_replacement_deletes_nothing_newer_than_itself(store, name, url, write):
    pending = put_off(url)
    write(store[name]["sea"])
    with pytest.raises(upwell.AlreadyExists, match="has been written to since"):
        pending.compute()
    assert store[name]["sea/v"][0] == 1
    to_upwell(steps(6), f"{url}/sea", region="auto")


def test_a_write_just_before_a_delayed_replacement_commits_is_kept(store, name, url, monkeypatch):
    pending, publish = put_off(url), Staging._publish

    def overtaken(*arguments):
        store[name]["sea/v"][1] = 5
        publish(*arguments)

    monkeypatch.setattr(Staging, "_publish", overtaken)
    with pytest.raises(upwell.AlreadyExists, match="has been written to since"):
        pending.compute()
    assert store[name]["sea/v"][:].tolist() == [1, 5]


def test_a_delayed_replacement_ends_no_other_watch(store, name, url):
    def replacement(value):
        cells = da.ones(2).map_blocks(lambda block: block * value)
        return to_upwell(steps(0, 6).assign(v=("time", cells)), url, mode="w", compute=False)

    to_upwell(steps(0, 6), url)
    _commit.commit(store._session, partial(overwrites.watch, store._session, name))
    replacement(2)
    assert overwrites.expect_untouched(store._session, name, _commit.Draft(0))
    store[name]["v"][0] = 1
    first, _ = replacement(3), replacement(4)
    first.compute()
    assert store[name]["v"][:].tolist() == [3, 3]


def read_backwards(address, name, step):
    time.sleep(0.3 * step)  # Lets the other block be written first, if it may be.
    return read_by_name(address, name)[::-1][step : step + 1]


@pytest.mark.parametrize("way", ["persisted", "persisted and large", "by name"])
def test_blocks_wait_for_hidden_reads_of_their_cells(store, name, url, workers, monkeypatch, way):
    to_upwell(steps(0, 6).assign(v=("time", [1.0, 2.0])), url)
    reads = [dask.delayed(read_backwards)(store.address, name, step) for step in range(2)]
    cells = da.concatenate([da.from_delayed(read, (1,), float) for read in reads])
    if way == "persisted and large":
        monkeypatch.setattr(upwell._native, "MAX_BYTES_PER_WRITE", 8)
    with dask.config.set(scheduler=workers):
        cells = cells if way == "by name" else workers.persist(cells)
        to_upwell(xr.Dataset({"v": ("time", cells)}), url, mode="r+", atomic=False)
    assert store[name]["v"][:].tolist() == [2, 1]


def test_cells_in_memory_wait_for_hidden_reads_too(store, name, url):
    to_upwell(steps(0, 6, value=1).assign(u=("time", [2.0, 2.0])), url)
    old_v = da.from_delayed(dask.delayed(read_by_name)(store.address, name), (2,), float)
    to_upwell(steps(0, 6, value=2).assign(u=("time", old_v)), url, mode="r+", atomic=False)
    assert (store[name]["u"][0], store[name]["v"][0]) == (1, 2)


class Straggler:
    """Two blocks of sevens. At first, one fails while the other is slow. Later they are eights."""

    def __init__(self):
        self.began, self.go, self.failed = threading.Event(), threading.Event(), False

    def __call__(self, block, block_id):
        if self.failed:
            return block + 8
        if block_id[0] == 0:
            self.began.set()
            self.go.wait(60)
            return block + 7
        self.began.wait(60)
        self.failed = True
        raise OSError("a source is away")


@pytest.mark.parametrize("then", ["write", "retry"])
@pytest.mark.parametrize(
    "how", [{"mode": "w"}, {"mode": "a"}, {"region": "auto", "atomic": False}, {}]
)
def test_late_blocks_of_a_failed_write_land_nowhere(store, name, url, how, then):
    if how:
        to_upwell(steps(0, 6)[["time"] if how == {"mode": "a"} else ["v"]], url)
    slow = Straggler()
    cells = da.zeros(2, chunks=1).map_blocks(slow, meta=np.empty(0), name=uuid.uuid4().hex)
    pending = to_upwell(steps(0, 6).assign(v=("time", cells)), url, compute=False, **how)
    with ThreadPoolExecutor(4) as pool:
        with pytest.raises(OSError, match="is away"):
            pending.compute(scheduler=pool)
        if then == "retry":
            pending.compute(scheduler="sync")
        else:
            store[name]["v"][:] = 8
        slow.go.set()
    assert store[name]["v"][:].tolist() == [8, 8]
    if then == "write":
        store.delete(".staging")


@pytest.mark.parametrize("how", [{"mode": "w"}, {"mode": "r+", "atomic": False}])
def test_a_block_that_was_paused_and_run_elsewhere_lands_nowhere(store, name, url, how):
    late = []

    def run_twice(function, *arguments):
        late.append(partial(function, *arguments))
        return function(*arguments)

    def scheduler(graph, keys, **options):
        return dask.local.get_async(submit, 1, graph, keys, chunksize=1)

    def submit(function, *arguments):
        (future := Future()).set_result(run_twice(function, *arguments))
        return future

    to_upwell(steps(0, 6), url)
    with dask.config.set(scheduler=scheduler):
        to_upwell(steps(0, 6, value=7).chunk(time=1), url, **how)
    store[name]["v"][:] = 8
    for task in late:
        with contextlib.suppress(upwell.NotFound):
            task()
    assert store[name]["v"][:].tolist() == [8, 8]


def test_a_copy_that_dask_runs_again_stops_the_first(store, name, url, workers, monkeypatch):
    paused, go, ended, write = *(threading.Event() for _ in range(3)), _commit.Draft.write
    finish = Once.finish

    def pause(draft, info, *arguments):
        if info.spec.name == f"{name}/v" and not paused.is_set():
            paused.set()
            go.wait(60)
        write(draft, info, *arguments)

    def noting(*arguments):
        is_first = not paused.is_set()
        try:
            finish(*arguments)
        finally:
            if is_first:
                ended.set()

    to_upwell(steps(0, 6), url)
    monkeypatch.setattr(_commit.Draft, "write", pause)
    monkeypatch.setattr(Once, "finish", noting)
    runs = itertools.count()  # The second computation passes for a rerun of the first.
    monkeypatch.setattr(reruns, "_this_run", lambda _: (name, next(runs)))
    pending = to_upwell(steps(0, 6, value=7).chunk(), url, mode="r+", atomic=False, compute=False)
    first = workers.compute(pending)
    assert paused.wait(60)
    second = workers.compute(pending)
    assert isinstance(second.exception(), upwell.OutcomeUnknown)
    store[name]["v"][:] = 8
    go.set()
    assert ended.wait(60) and first.exception()
    workers.cancel([first, second])
    assert store[name]["v"][:].tolist() == [8, 8]


@pytest.mark.parametrize(
    "make",
    [
        lambda data: data.chunk(),
        lambda data: (np.sin(data.chunk()) * 2).cumsum("time"),
        lambda data: xr.full_like(data.chunk(), np.nan),
        lambda data: data.assign(v=("time", da.empty(2))),
        lambda data: data.assign(v=("time", da.arange(2.0))),
        lambda data: data.assign(v=("time", da.random.default_rng(1).random(2))),
    ],
)
def test_a_frame_that_cannot_read_anything_appears_at_once(store, name, url, make):
    to_upwell(steps(0), url)
    packing = {"v": {"dtype": "i2", "scale_factor": 0.5}}
    to_upwell(make(steps(0, 6)), url, mode="w", compute=False, encoding=packing)
    assert store[name].sizes == {"time": 2}


def wait_on(workers, is_so):
    while not workers.run_on_scheduler(lambda dask_scheduler: is_so(dask_scheduler.tasks)):
        time.sleep(0.01)


def rerun(workers, future):
    """Loses its result and all that led to it, as a worker's death does. Gives the new error."""
    key = future.key
    future.result()
    wait_on(workers, lambda tasks: all(t.state == "released" for t in tasks[key].dependencies))
    workers.run_on_scheduler(
        lambda dask_scheduler: dask_scheduler.transitions({key: "released"}, "lost")
    )
    wait_on(workers, lambda tasks: tasks[key].state in ("memory", "erred"))
    return workers.submit(str, future).exception()


WAYS_TO_WRITE = [{"mode": "r+"}, {"mode": "a"}, {"mode": "w"}, {"region": "auto", "atomic": False}]


def adding_one(store, name, url, how):
    """Stores ones, and returns what adds one to them."""
    to_upwell(steps(0, 6, value=1), url)
    cells = da.from_delayed(dask.delayed(read_by_name)(store.address, name), (2,), float)
    return to_upwell(steps(0, 6).assign(v=("time", cells + 1)), url, compute=False, **how)


@pytest.mark.parametrize("how", WAYS_TO_WRITE)
def test_a_write_that_dask_runs_again_commits_once(store, name, url, workers, how):
    assert rerun(workers, workers.compute(adding_one(store, name, url, how))) is None
    assert store[name]["v"][:].tolist() == [2, 2]


def test_a_rerun_that_fails_does_not_deny_the_commit(store, name, url, workers):
    to_upwell(steps(0, 6, value=1), url)
    pending = to_upwell(xr.open_dataset(url, chunks={}) + 1, url, mode="w", compute=False)
    assert isinstance(rerun(workers, workers.compute(pending)), upwell.OutcomeUnknown)
    with pytest.raises(upwell.NotFound):  # A new computation has committed nothing.
        pending.compute(scheduler=workers)
    assert store[name]["v"][:].tolist() == [2, 2]
    workers.submit(uuid.uuid4, pure=False).result()  # The worker has heard what is cancelled.
    while any(workers.run(lambda dask_worker: dask_worker.state.executing_count).values()):
        time.sleep(0.01)
    with contextlib.suppress(upwell.NotFound):
        store.delete(".staging")  # What the failed runs have left.


@pytest.mark.parametrize("how", WAYS_TO_WRITE)
def test_each_computation_of_a_write_writes(store, name, url, workers, how):
    to_upwell(steps(0, 6, value=1), url)
    source = store.create_array(f"{name}-source", 2, "f8")
    cells = da.from_array(source).map_blocks(lambda block: block * 2)
    pending = to_upwell(steps(0, 6).assign(v=("time", cells)), url, compute=False, **how)
    ways, held = [workers.compute, workers.compute, workers.persist, workers.persist], []
    for value, way in enumerate(ways, 1):
        source[:] = value
        held.append(way(pending))
        workers.gather(workers.futures_of(held[-1]))
        assert store[name]["v"][:].tolist() == [2 * value] * 2

    def twice():
        for value in (5, 6):
            source[:] = value
            pending.compute(scheduler="sync")

    workers.submit(twice).result()
    assert store[name]["v"][:].tolist() == [12, 12]


def test_a_frame_is_returned_though_the_cluster_falls_silent_after_it(store, url, monkeypatch):
    def silence(*_):
        raise upwell.Unavailable("no node answers")

    def finish(staging, finish=Staging.finish, **options):
        finish(staging, **options)
        monkeypatch.setattr(upwell._native.Array, "refresh", silence)

    to_upwell(steps(0), url)
    monkeypatch.setattr(Staging, "finish", finish)
    pending = to_upwell(steps(0, 6, value=2).chunk(), url, mode="w", compute=False)
    monkeypatch.undo()
    pending.compute()
    assert xr.load_dataset(url).v.values.tolist() == [2, 2]


def test_a_snapshot_that_was_taken_is_not_called_a_failure(store, name, ocean, monkeypatch):
    def silence(*_):
        raise upwell.Unavailable("no node answers")

    monkeypatch.setattr(upwell._session.Session, "open_array", silence)
    with pytest.raises(upwell.OutcomeUnknown, match="was taken"):
        ocean.snapshot(name)
    store.delete_snapshot(name)
