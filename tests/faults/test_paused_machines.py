"""One pause stops a whole machine's nodes and readers, and their clocks. As a script, this file is
such a reader."""

import os
import select
import subprocess
import sys

import pytest
from clocks import Clocks
from harness import BINARY, LocalCluster, free_ports, wait_until

import upwell

TILES = 12
STEPS = 3000


@pytest.fixture
def site(tmp_path, monkeypatch):
    """A cluster with two nodes on its first machine, and a way to add other machines."""
    clocks = Clocks(tmp_path / "clocks")
    for name, value in clocks.environment.items():
        monkeypatch.setenv(name, value)
    cluster = LocalCluster(tmp_path / "cluster")
    processes = []

    def settled():
        status = cluster.status()
        working = [node for node in status["nodes"] if node["shards_owned"] > 0]
        return not status["shards_moving"] and len(working) == 2 + len(processes)

    def add_machines():
        for name in "second", "third":
            command = [BINARY, "node", "--config", cluster.dir / "upwell.toml", "--http=off"]
            command += ["--dir", tmp_path / name, f"--listen=127.0.0.1:{free_ports(1)}"]
            processes.append(subprocess.Popen([*command, f"--machine={name}"]))
        wait_until(settled)

    try:
        cluster.up(nodes=2, memory="128MiB", disk="512MiB")
        yield cluster, clocks, add_machines
    finally:
        for process in processes:
            process.kill()
            process.wait()
        cluster.destroy()


@pytest.mark.parametrize("others_join", ["before the reader", "while it holds cells"])
def test_a_reader_that_is_paused_with_its_nodes_gets_no_old_cells(site, others_join):
    cluster, clocks, add_machines = site
    cluster.connect().create_array(
        "a", (STEPS, TILES, 8), "int32", dims=("t", "y", "x"), chunks=(100, 1, 8), partition=("y",)
    )[:] = 1
    if others_join == "before the reader":
        add_machines()
    command = [sys.executable, __file__, cluster.address]
    environment = {**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)}
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    with subprocess.Popen(command, env=environment, **pipes) as reader:
        assert reader.stdout.readline() == b"every tile is held\n"
        if others_join == "while it holds cells":
            add_machines()
        array = cluster.connect(timeout=60)["a"]
        with clocks.frozen([reader.pid, cluster.pid("node-1"), cluster.pid("node-2")]):
            array[:] = 2
            reader.stdin.write(b"!")
        assert reader.stdout.readline().split() == [b"2"] * TILES


def sweep_until_told(address):
    cluster = upwell.connect(address)
    tiles = [cluster["a"] for _ in range(TILES)]
    step, held = 0, False
    while not select.select([sys.stdin], [], [], 0.03)[0]:
        for y, tile in enumerate(tiles):
            tile[step, y]
        step += 1
        if not held and (held := all(tile.stats().already_there > 5 for tile in tiles)):
            print("every tile is held", flush=True)
    print(*(tile[step, y][0] for y, tile in enumerate(tiles)), flush=True)


if __name__ == "__main__":
    sweep_until_told(sys.argv[1])
