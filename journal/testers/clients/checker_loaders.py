"""A loader's forked and spawned workers, and dask's, read after each overwrite (R2, W21, D9).

The loader deals out pickled indices as PyTorch's does. Dask's workers are processes, and also write
while one is killed. Arguments: SEED SECONDS, and `plant` to prove that a stale cell is caught.
"""

import collections
import multiprocessing
import os
import random
import threading
import time

import numpy as np
import xarray as xr
from lib import NUMBERS, PLANT, cluster, main

import upwell

SEED, SECONDS = NUMBERS or (1, 60)
chance, counts = random.Random(SEED), collections.Counter()
BASE = xr.DataArray(np.arange(40 * 900.0).reshape(40, 30, 30), dims=("time", "y", "x"), name="v")


def window(index):
    return {"time": slice(index, index + 3), "y": [7, 2, 20]}


def serve(data, pipe):
    while True:
        pipe.send(data.isel(window(pipe.recv())).v.values)


def load(c, method):
    data, context, workers = xr.open_dataset(c.url("d")), multiprocessing.get_context(method), []
    order = chance.sample(range(38), 38)
    parents_own = data.upwell.stream(map(window, order))
    next(parents_own)
    for _ in range(2):
        ours, theirs = context.Pipe()
        workers.append((ours, context.Process(target=serve, args=(data, theirs), daemon=True)))
        workers[-1][1].start()
    for place, index in enumerate(data.upwell.sampler(order, window, num_workers=2)):
        if place % 3 == 0:
            c["d/v"][:] = now = BASE + chance.random()
        pipe = workers[place % 2][0]
        pipe.send(index)
        assert pipe.poll(40), "a worker hangs"
        counts["samples"] += 1
        counts["wrong"] += not np.array_equal(pipe.recv(), now.isel(window(index)) + PLANT)
    for _, worker in workers:
        worker.kill()


def slowly(block):
    time.sleep(0.03)
    return block


def rewrite(c, client):
    before, data = c["d/v"][:], xr.open_dataset(c.url("d"), chunks={})
    data["v"] = data.v.copy(data=data.v.data[::-1].map_blocks(slowly, dtype=float) + 1)
    region = {"region": {"time": slice(0, 40)}}
    options = chance.choice([{"mode": "w"}, {"mode": "a"}, region, region | {"atomic": False}])
    data.compute()  # The workers' imports would outlast the wait for the kill.
    victim = chance.choice(list(client.run(os.getpid).values()))
    killer = threading.Timer(chance.uniform(0, 0.5), os.kill, (victim, 9))
    killer.start()
    try:
        later = upwell.to_upwell(data, c.url("d"), compute=chance.random() < 0.5, **options)
        if later is not None:
            later.compute()
        is_right = np.array_equal(c["d/v"][:], before[::-1] + 1)
    except Exception as error:
        print(options, repr(error))
        counts[type(error).__name__] += 1
        may_change = isinstance(error, upwell.OutcomeUnknown) or "atomic" in options
        is_right = may_change or np.array_equal(c["d/v"][:], before)
    killer.join()
    time.sleep(0.3)
    counts["rewrites"] += 1
    counts["wrong"] += not is_right
    if not is_right:
        print("WRONG", options)


def check():
    from distributed import Client

    with cluster() as (c, _):
        upwell.to_upwell(BASE, c.url("d"), chunks={"time": 4})
        end = time.monotonic() + SECONDS / 4
        while time.monotonic() < end:
            load(c, chance.choice(["fork", "fork", "spawn"]))
        end += SECONDS * 3 / 4
        options = {"host": "127.0.0.1", "dashboard_address": None, "silence_logs": 50}
        while time.monotonic() < end:  # Dask does not always replace a worker that was killed.
            with Client(n_workers=2, threads_per_worker=1, **options) as client:
                rewrite(c, client)
    print(dict(counts))
    return counts["wrong"]


if __name__ == "__main__":
    main(check)
