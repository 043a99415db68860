#!/usr/bin/env python3
"""Replay a workload file against Upwell or a peer, through its Python interface, over a throttled
archive. Prints one line of JSON.

Each client is a thread. A run is stopped at three times the length that it would have if nothing
waited. Exits with 1 if it was stopped, or if any operation failed or returned a wrong value.
"""

import argparse
import collections
import contextlib
import json
import multiprocessing
import os
import sys
import tempfile
import time
from multiprocessing.connection import Connection
from pathlib import Path

from driver import peers
from driver.clients import Plan, Steps, serve
from driver.figures import report, whole_steps
from driver.store import Store
from driver.upwell_store import Upwell, UpwellAttached, UpwellOverTls
from driver.upwell_troubled import (
    UpwellInUse,
    UpwellOnBusyDisk,
    UpwellOnPausedDisk,
    UpwellOnSlowEtcd,
)
from support.archive import Archive
from support.command import Json
from support.values import LAND

STOP_FACTOR = 3
CORES = os.sched_getaffinity(0)
SPAWN = multiprocessing.get_context("spawn")  # Several stores do not survive a fork.
STORES: dict[str, type[Store]] = {
    "memory": peers.Memory,
    "tensorstore": peers.TensorStore,
    "tiledb": peers.TileDB,
    "upwell": Upwell,
    "upwell-attached": UpwellAttached,
    "upwell-busy-disk": UpwellOnBusyDisk,
    "upwell-in-use": UpwellInUse,
    "upwell-paused-disk": UpwellOnPausedDisk,
    "upwell-slow-etcd": UpwellOnSlowEtcd,
    "upwell-tls": UpwellOverTls,
    "zarr": peers.Zarr,
}


def ideal_seconds(clients: list[Json], order: int) -> float:
    written_ms: dict[int | None, float] = collections.defaultdict(float)
    for op in (op for client in clients for op in client["ops"] if "write" in op):
        step = op["write"][order][0]
        written_ms[step] = max(written_ms[step], op.get("at_ms", 0))

    def end_ms(client: Json) -> float:
        now: float = client["start_ms"]
        for op in client["ops"]:
            now = max(now, op.get("at_ms", 0), written_ms[op.get("await_step")])
            now += op.get("think_ms", 0)
        return now

    return max(map(end_ms, clients)) / 1000


def idle_core_seconds() -> float:
    names = {f"cpu{core}" for core in CORES}
    rows = map(str.split, Path("/proc/stat").read_text().splitlines())
    ticks = sum(int(row[4]) + int(row[5]) for row in rows if row[0] in names)
    return ticks / os.sysconf("SC_CLK_TCK")


def deal(clients: list[Json], processes: int, *, one_writer: bool) -> list[list[Json]]:
    if not one_writer or processes == 1:
        return [clients[index::processes] for index in range(processes)]
    writers: list[Json] = []
    readers: list[Json] = []
    for client in clients:
        (writers if any("write" in op for op in client["ops"]) else readers).append(client)
    return [writers, *deal(readers, processes - 1, one_writer=False)]


def start_processes(plan: Plan, clients: list[Json]) -> list[Connection]:
    pipes = []
    for share in deal(clients, plan.processes, one_writer=plan.store.one_writer):
        ours, theirs = SPAWN.Pipe()
        SPAWN.Process(target=serve, args=(theirs, plan, share), daemon=True).start()
        theirs.close()
        pipes.append(ours)
    for pipe in pipes:
        pipe.recv()
    return pipes


def replay(
    store: Store, archive: Archive, clients: list[Json], processes: int, *, declared: bool
) -> Json:
    ops = [op for client in clients for op in client["ops"] if "await_step" not in op]
    writes = collections.Counter(op["write"][store.order][0] for op in ops if "write" in op)
    warmup_s = store.header["warmup_ms"] / 1000
    stop_s = STOP_FACTOR * ideal_seconds(clients, store.order)
    plan = Plan(store, processes, Steps(SPAWN, writes), declared, stop_s)
    pipes = start_processes(plan, clients)

    archive.throttle(on=True)
    origin = time.monotonic() + 1
    for pipe in pipes:
        pipe.send(origin)
    time.sleep(origin + warmup_s - time.monotonic())
    store.end_warm_up()
    idle_s, warm = idle_core_seconds(), {"archive": archive.counters(), "store": store.stats()}
    calls = [call for pipe in pipes for call in pipe.recv()]
    idle_cores = (idle_core_seconds() - idle_s) / (time.monotonic() - origin - warmup_s)
    end = {"archive": archive.counters(), "store": store.stats()}
    archive.throttle(on=False)
    if "UPTRACE" in os.environ:
        import pickle
        rows = [(c.client, c.kind, c.step, c.begin, c.end, c.think) for c in calls]
        Path(os.environ["UPTRACE"], "calls").write_bytes(pickle.dumps((origin, warmup_s, rows)))

    steps = whole_steps(calls, writes)
    for index, pipe in enumerate(pipes):  # Read back each new step, whole, to find lost updates.
        pipe.send(list(steps)[index::processes])
    growth = {
        f"{source}_timed": {name: n - warm[source].get(name, 0) for name, n in counters.items()}
        for source, counters in end.items()
    }
    timed = growth["store_timed"]
    return {
        "ready_rate": timed["reads_ready"] / timed["reads"] if timed.get("reads") else None,
        "stopped": len(calls) < len(ops),
        **report(calls, steps, warmup_s),
        "lost_cells": sum(pipe.recv() for pipe in pipes),
        **growth,
        "cores": len(CORES),
        "busy_cores": round(len(CORES) - idle_cores, 2),
    }


def archive_flags(header: Json, args: argparse.Namespace) -> list[str]:
    cluster = header["cluster"]
    flags = [f"--mib-s={cluster['archive_mib_s']}", f"--delay-ms={cluster['archive_latency_ms']}"]
    if args.ideal_disk_cache:
        flags += ["--ideal-disk-cache"] + ["--start-cached"] * (header["start_tier"] == "disk")
    return flags + ["--write-back"] * int(args.write_back)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--store", choices=STORES, required=True)
    parser.add_argument("--work", type=Path, required=True, help="scratch; keeps preloaded arrays")
    parser.add_argument("--processes", type=int, help="client processes (default: the store's)")
    parser.add_argument("--land", type=float, default=LAND, help="the share of cells that are NaN")
    parser.add_argument("--declared", action="store_true", help="tell the store of coming reads")
    parser.add_argument("--ideal-disk-cache", action="store_true", help="see slowdir.cpp")
    parser.add_argument("--write-back", action="store_true", help="see slowdir.cpp")
    args = parser.parse_args()
    kind = STORES[args.store]
    if args.declared and kind.open_declared is Store.open_declared:
        parser.error("--declared needs --store upwell or tensorstore")
    processes = args.processes or kind.processes or len(CORES)
    header, *clients = map(json.loads, args.workload.read_text().splitlines())
    header["land"] = args.land

    work = args.work.resolve()
    work.mkdir(parents=True, exist_ok=True)
    with (
        tempfile.TemporaryDirectory(prefix="run-", dir=work) as run,
        contextlib.closing(Archive(work, Path(run), archive_flags(header, args))) as archive,
        contextlib.closing(kind(header, work, Path(run), archive)) as store,
    ):
        store.prepare()
        result = replay(store, archive, clients, processes, declared=args.declared)
        settings = {"workload": header["name"], "store": args.store, "processes": processes}
        print(
            json.dumps({**settings, "land": args.land, "declared": args.declared, **result}),
            flush=True,
        )
    if result["stopped"]:
        print(f"stopped at {STOP_FACTOR} times its length: times are lower bounds", file=sys.stderr)
    sys.exit(any(result[name] for name in ("stopped", "errors", "wrong_reads", "lost_cells")))


if __name__ == "__main__":
    main()
