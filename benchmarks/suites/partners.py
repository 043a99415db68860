"""Kill nodes while the newest step is not yet archived, and see what that costs.

First one node dies, and the time until its shards have all of their copies again is taken, behind
capped links. Then random pairs die, and each time the newest step is read.
"""

import argparse
import json
import os
import random
import signal
import tempfile
import time
from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from support import command

import upwell


def kill(address: str, count: int, rng: random.Random) -> None:
    """Returns once the cluster has noticed."""
    for node in rng.sample(command.status(address)["nodes"], count):
        os.kill(node["pid"], signal.SIGKILL)
    while sum(node["state"] == "down" for node in command.status(address)["nodes"]) < count:
        time.sleep(0.02)


def write(address: str, name: str, chunks: int, cells: int) -> NDArray[np.uint32]:
    cluster = upwell.connect(address)
    cluster.flush()
    values = np.random.default_rng().integers(2**32, size=(1, chunks * cells), dtype=np.uint32)
    dims = "time", "x"
    cluster.create_array(name, values.shape, "u4", chunks=(1, cells), dims=dims)[:] = values
    return values


def rebuild_time(args: argparse.Namespace, address: str, rng: random.Random) -> float:
    values = write(address, "large", 128 * args.nodes, 2**14)
    began = time.monotonic()
    kill(address, 1, rng)
    while (status := command.status(address))["shards_moving"] or status["shards_with_one_copy"]:
        time.sleep(0.02)
    took = time.monotonic() - began
    assert (upwell.connect(address)["large"][:] == values).all()
    return took


def outlasts_pair(args: argparse.Namespace, address: str, name: str, rng: random.Random) -> bool:
    values = write(address, name, 32 * args.nodes, 16)
    kill(address, 2, rng)
    try:
        assert (upwell.connect(address, timeout=3)[name][:] == values).all()
    except upwell.Unavailable:
        return False
    return True


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=64)
    parser.add_argument("--pairs", type=int, default=100)
    parser.add_argument("--link-rate", default="8MiB/s", help="each node owns 8 MiB")
    parser.add_argument("--work", type=Path, help="where the cluster's directory goes")
    args, flags = parser.parse_known_args()
    flags += f"--nodes={args.nodes}", f"--link-rate={args.link_rate}", "--checkpoint-interval=1h"
    rng, unreadable = random.Random(), 0
    with (
        tempfile.TemporaryDirectory(dir=args.work) as scratch,
        command.running_cluster(directory := Path(scratch, "cluster"), *flags) as address,
    ):
        rebuild_s = rebuild_time(args, address, rng)
        for pair in range(args.pairs):
            command.upwell("up", "--dir", directory)
            unreadable += not outlasts_pair(args, address, f"step-{pair}", rng)
    print(json.dumps({"rebuild_s": rebuild_s, "pairs": args.pairs, "unreadable": unreadable}))


if __name__ == "__main__":
    main()
