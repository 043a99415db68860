"""Handles in threads, in other processes, and under signals."""

import gc
import multiprocessing
import pickle
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

import numpy as np
import pytest
import xarray as xr

import upwell


def python(store, name, code):
    opening = f"import upwell; ocean = upwell.connect({store.address!r})[{name!r}]\n"
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    return subprocess.Popen([sys.executable, "-c", opening + code], text=True, **pipes)


def test_one_handle_serves_many_threads(ocean):
    def own_column(x):
        for value in range(5):
            ocean[:, :, x] = value
            assert (ocean[:, :, x] == value).all()

    with ThreadPoolExecutor(9) as pool:
        list(pool.map(own_column, range(9)))


def test_handles_pickle(store, ocean, other):
    with ocean.snapshot() as frozen:
        ocean[0] = -1
        handles = ocean, frozen, other(read_only=True), store
        live, old, guest, cluster = pickle.loads(pickle.dumps(handles))
        assert (live[0, 0, 1], old[0, 0, 1], cluster[ocean.name][0, 0, 1]) == (-1, 1, -1)
        assert guest.read_only
        with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
            assert pool.submit(frozen.read, (0, 0, 1)).result() == 1


def test_a_pickle_never_reads_the_array_that_took_its_name(store, name, ocean):
    pickled = pickle.dumps(ocean)
    store.delete(name)
    store.create_array(name, 3, "int8")
    with pytest.raises(upwell.NotFound, match="replaced"):
        pickle.loads(pickled)[:]


def test_a_pickle_of_a_deleted_array_fails_only_when_it_is_used(store, name, ocean):
    """A dask worker shuts down if it cannot load a task."""
    pickled = pickle.dumps((ocean, xr.open_dataarray(ocean, chunks={}).data))
    store.delete(name)
    handle, lazy = pickle.loads(pickle.dumps(pickle.loads(pickled)))
    for use in (lambda: handle[0], lambda: handle.__setitem__(0, 1), lazy.compute):
        with pytest.raises(upwell.NotFound):
            use()
    store.revert(name, at=store.history(name)[0])
    assert pickle.loads(pickled)[0][0, 0, 1] == 1


def test_a_pickle_never_reads_the_snapshot_that_took_its_name(store, name, ocean):
    old = pickle.dumps(ocean.snapshot(name))
    store.delete_snapshot(name)
    ocean[0] = -1
    new = pickle.dumps(ocean.snapshot(name))
    copy = pickle.loads(old)
    with pytest.raises(upwell.NotFound, match="was deleted"):
        copy[0]
    assert pickle.loads(new)[0, 0, 0] == -1
    store.delete_snapshot(name)


def test_a_snapshot_that_has_ended_says_why(store, name):
    group = store.create_group(name)
    group.create_array("a", 1, "int8")
    with group.snapshot() as frozen:
        array, pickled = frozen["a"], pickle.dumps(frozen)
    copy = pickle.loads(pickle.dumps(pickle.loads(pickled)))
    uses = array.read, frozen.list, lambda: "a" in frozen, copy.list, lambda: copy["a"]
    for use in (*uses, lambda: frozen["a"], lambda: list(array)):
        with pytest.raises(upwell.NotFound, match="ends with the handle that took it"):
            use()


def test_a_copy_that_cannot_connect_fails_only_while_it_cannot(store, name, url, monkeypatch):
    def refuse(*_):
        raise upwell.Unavailable("no node answers")

    cycle = xr.Dataset({"u": ("time", [1.0, 2.0])}, {"time": np.array([0, 1], "M8[h]")})
    upwell.to_upwell(cycle, f"{url}/1970010100")
    group = upwell.connect(store.address)[f"{name}/1970010100"]
    pickled = pickle.dumps([group, group["u"], xr.open_dataset(group).u])
    monkeypatch.setattr(upwell._session.Endpoint, "connect", refuse)
    group, array, lazy = pickle.loads(pickle.dumps(pickle.loads(pickled)))
    reads = [lambda: group["u"][:], array.read, lazy.to_numpy]
    for read in reads:
        with pytest.raises(upwell.Unavailable, match="no node answers"):
            read()
    monkeypatch.undo()
    assert [read().tolist() for read in reads] == [[1, 2]] * 3
    assert group.open("u", read_only=True).read_only


def test_a_view_of_a_snapshot_that_has_ended_fails_only_when_it_is_used(store, name, url):
    cycle = xr.Dataset({"u": ("time", [1.0, 2.0])}, {"time": np.array([0, 1], "M8[h]")})
    upwell.to_upwell(cycle, f"{url}/1970010100")
    store[name].set_cycles("%Y%m%d%H")
    with store[name].snapshot() as frozen:
        pickled = pickle.dumps([xr.open_dataset(frozen, view="best").u, frozen["1970010100/u"]])
    gc.collect()
    for copy in pickle.loads(pickle.dumps(pickle.loads(pickled))):
        with pytest.raises(upwell.NotFound, match="ends with the handle that took it"):
            np.asarray(copy)


def test_a_pickle_holds_no_secret(tmp_path):
    with upwell.local_cluster(nodes=2, directory=tmp_path) as cluster:
        pickled = pickle.dumps(cluster.create_array("a", 1, "int8"))
        files = [file for file in (tmp_path / "credentials").rglob("*") if file.is_file()]
        secrets = [word for file in files for word in file.read_bytes().split() if len(word) > 16]
    assert secrets
    assert not any(secret in pickled for secret in secrets)


def test_handles_work_after_a_fork_while_others_are_busy(ocean):
    def child(t):
        ocean[t, 0, 0] = frozen[t, 0, 1] + next(ocean.stream([(t, 0, 2)]))

    with ocean.snapshot() as frozen, ThreadPoolExecutor() as pool:
        busy = [pool.submit(lambda: [ocean[:] for _ in range(300)]) for _ in range(3)]
        children = [
            multiprocessing.get_context("fork").Process(target=child, args=(t,)) for t in range(6)
        ]
        for process in children:
            process.start()
        for process in children:
            process.join()
        assert [process.exitcode for process in children] == [0] * 6
        assert all(len(reads.result()) == 300 for reads in busy)
        assert frozen[1, 0, 0] == 63
    assert ocean[:, 0, 0].tolist() == (np.arange(6) * 126 + 3).tolist()


def test_ctrl_c_ends_a_wait_and_leaves_the_handle_usable(store, name, ocean):
    code = """
import os, signal, threading
signal.signal(signal.SIGINT, signal.default_int_handler)
threading.Timer(0.3, os.kill, (os.getpid(), signal.SIGINT)).start()
try:
    ocean.wait(5)
except KeyboardInterrupt:
    print(ocean[0, 0, 4])
"""
    assert python(store, name, code).communicate(timeout=60) == ("4.0\n", "")


def test_ctrl_c_does_not_wait_for_calls_in_other_threads(store, name, ocean):
    code = """
import os, signal, threading
from concurrent.futures import ThreadPoolExecutor
from upwell._interrupts import threads
signal.signal(signal.SIGINT, signal.default_int_handler)
ThreadPoolExecutor().submit(ocean.wait, 5)
with threads(1) as pool:
    threading.Timer(0.3, os.kill, (os.getpid(), signal.SIGINT)).start()
    pool.submit(ocean.wait, 5).result()
"""
    assert python(store, name, code).communicate(timeout=60)[1].endswith("KeyboardInterrupt\n")


def test_python_exits_cleanly_while_daemon_threads_are_in_calls(store, name, ocean):
    code = """
import threading, time
def read():
    while True:
        ocean[0]
for work in (read, read, lambda: ocean.wait(5)):
    threading.Thread(target=work, daemon=True).start()
time.sleep(0.3)
"""
    process = python(store, name, code)
    assert (process.communicate(timeout=60), process.returncode) == (("", ""), 0)
