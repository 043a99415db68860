#!/usr/bin/env python3
"""Time `usage` and `ls` on three nodes with a large index, before and after they restart.

    PYTHONPATH=benchmarks .venv/bin/python benchmarks/storage/usage.py --work /dev/shm --millions 50

`storage_bench` writes the index straight into the archive, so the first count has no sums to start
from, as after an upgrade. One chunk in 16 has cells.
"""

import argparse
import json
import subprocess
import tempfile
import time
from pathlib import Path

from support import command

import upwell

TILES = 10_000
BENCH = Path(__file__).parents[2] / "build/storage_bench"


def time_commands(when: str, address: str) -> None:
    figures: dict[str, object] = {"when": when}
    for name in ("usage", "ls"):
        began = time.perf_counter()
        told = json.loads(command.upwell(name, "--json", "--timeout=200s", f"--cluster={address}"))
        figures[f"{name}_s"] = round(time.perf_counter() - began, 3)
        figures[f"{name}_bytes"] = told.get("arrays", [told])[0]["stored_bytes"]
    nodes = command.status(address)["nodes"]
    figures["pages_counted"] = sum(node["index_pages_counted"] for node in nodes)
    print(json.dumps(figures), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--work", type=Path, required=True)
    parser.add_argument("--millions", type=int, default=50, help="of chunks")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.work) as work:
        folder = Path(work) / "cluster"
        with command.running_cluster(folder) as address:
            cluster = upwell.connect(address)
            shape = (options.millions * 10**6 // TILES, TILES)
            dims = ("time", "x")
            cluster.create_array("array", shape, "uint32", chunks=(1, 1), dims=dims, partition="x")
            cluster.flush()
        fill = [str(BENCH), "fill-archive", str(folder / "archive")]
        subprocess.run([*fill, "--callers=6", "--stored-every=16"], check=True)
        command.upwell("recover", "--dir", folder, "--discard-etcd")
        with command.running_cluster(folder) as address:
            for when in ("first", "again", "again", "again"):
                time_commands(when, address)
            while len(list(folder.glob("archive/counts/*"))) < len(
                list(folder.glob("archive/shards/*"))
            ):
                time.sleep(0.5)
        for _ in range(3):
            with command.running_cluster(folder) as address:
                time_commands("restarted", address)


if __name__ == "__main__":
    main()
