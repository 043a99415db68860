#!/usr/bin/env python3
"""Time reads of 128 KiB from one `upwell node` command, on one core and on all of them.

    .venv/bin/python benchmarks/paths/all_cores.py --work /scratch 8 16

Each number is a count of nodes for the command to run on all cores. They are compared with two
nodes, the fewest that make a cluster, on one core. The clients share the machine, and check every
cell. All traffic is encrypted.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

from measure import PROGRAM, Box, Subject, report

import upwell

UPWELL = str(PROGRAM.with_name("upwell"))
ADDRESS = "127.0.0.1:17400"
CORES = sorted(os.sched_getaffinity(0))
BOXES: list[Box] = [
    (slice(t, t + 1), slice(y, y + 128), slice(x, x + 256))
    for t in range(8)
    for y in range(0, 2048, 128)
    for x in range(0, 2048, 256)
]


def serve(work: Path, nodes: int, cores: list[int]) -> float:
    """Gives bytes a second. The two nodes that found the cluster are drained first."""
    with (
        tempfile.TemporaryDirectory(dir=work) as scratch,
        upwell.local_cluster(2, directory=Path(scratch, "cluster"), tls="on") as founders,
    ):
        os.environ["UPWELL_CREDENTIALS"] = f"{scratch}/cluster/credentials/admin"
        command = ["taskset", "-c", ",".join(map(str, cores)), UPWELL, "node", "--http=off"]
        command += [f"--config={scratch}/cluster/upwell.toml", f"--dir={scratch}/machine"]
        command += [f"--listen={ADDRESS}", f"--nodes-per-machine={nodes}"]
        command += ["--memory=8GiB", "--disk=16GiB", "--log-level=warning"]
        with subprocess.Popen(command) as machine:
            try:
                status = [UPWELL, "status", "--json", "--cluster", founders.address]
                while len(json.loads(subprocess.check_output(status))["nodes"]) < 2 + nodes:
                    time.sleep(0.2)
                for founder in ("1", "2"):
                    subprocess.run([UPWELL, "drain", founder, "--cluster", ADDRESS], check=True)
                subject = Subject(upwell.connect(ADDRESS), (8, 2048, 2048), chunks=(1, 128, 256))
                return subject.fill(1).flood_rate(len(CORES) // 2, 4, BOXES)
            finally:
                machine.kill()
                del os.environ["UPWELL_CREDENTIALS"]


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("nodes", type=int, nargs="+")
    parser.add_argument("--work", type=Path, required=True)
    arguments = parser.parse_args()
    one_core = serve(arguments.work, 2, CORES[:1])
    report("one core, GB/s", one_core / 1e9)
    for nodes in arguments.nodes:
        rate = serve(arguments.work, nodes, CORES)
        report(f"{nodes} nodes, times one core", rate / one_core)


if __name__ == "__main__":
    main()
