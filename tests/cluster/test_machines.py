"""One `upwell node` command that runs several nodes, one in a container, and one that is slow."""

import os
import shutil
import signal
import subprocess

import numpy as np
import pytest
from harness import BINARY, free_ports, upwell, wait_until


def test_a_machine_is_divided_among_nodes_which_keep_their_number(make_cluster, tmp_path):
    cluster = make_cluster(nodes=2)
    cells = np.arange(4 * 256, dtype="int32").reshape(4, 256)
    array = cluster.connect().create_array("a", cells.shape, "int32", chunks=(1, 2))
    array[:] = cells
    command = ["node", "--config", cluster.dir / "upwell.toml", "--dir", tmp_path / "big"]
    command += [f"--listen=127.0.0.1:{free_ports(3)}", "--http=off", "--machine=big"]
    command += ["--memory=512MiB", "--disk=3GiB"]

    def settled(count):
        status = cluster.status()
        big = [node for node in status["nodes"] if node["machine"] == "big"]
        working = [node for node in big if node["state"] == "up" and node["shards_owned"] > 0]
        return status["safe"] and not status["shards_moving"] and len(working) == count and big

    # The first run is of one node, as that of an earlier release was.
    for flags, count in (([], 1), (["--nodes-per-machine=3"], 3), ([], 3)):
        process = subprocess.Popen([BINARY, *command, *flags])
        try:
            wait_until(lambda: settled(count))  # noqa: B023
            nodes = [node for node in cluster.status()["nodes"] if node["machine"] == "big"]
            assert sum(node["memory_cap_bytes_now"] for node in nodes) <= 512 * 2**20
            assert sum(node["disk_cap_bytes_now"] for node in nodes) == 3 * 2**30
            assert sum(node["shards_held"] for node in nodes) == cluster.status()["shards"]
            array[:] = cells = cells + 1
            if flags == [] and count == 3:
                cluster.run("drain", "big")
            else:
                process.terminate()
            assert process.wait(60) == 0
        finally:
            process.kill()
        np.testing.assert_array_equal(array[:], cells)
    assert "may hold writes" in upwell(*command, "--nodes-per-machine=2", check=False).stderr


def can_mount():
    return shutil.which("unshare") and subprocess.run(["unshare", "-mu", "true"]).returncode == 0


@pytest.mark.skipif(not can_mount(), reason="needs namespaces for mounts")
def test_a_container_that_hides_its_host_is_not_safe_until_it_is_named(make_cluster, tmp_path):
    cluster = make_cluster(nodes=2)
    (tmp_path / "boot_id").write_text("its-own\n")
    as_lxc = 'hostname guest && mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
    command = ["unshare", "-mu", "sh", "-c", as_lxc, tmp_path / "boot_id", BINARY, "node"]
    command += ["--config", cluster.dir / "upwell.toml", "--dir", tmp_path / "guest", "--http=off"]
    command += [f"--listen=127.0.0.1:{free_ports(1)}", "--nodes-per-machine=1"]

    def says(machine, verdict, safe):
        status = cluster.status()
        up = [node["machine"] for node in status["nodes"] if node["state"] == "up"]
        return machine in up and verdict in status["summary"][0] and status["safe"] == safe

    for flags, expected in (
        ([], ("guest", "may share a host", False)),
        (["--machine=far"], ("far", "The data is safe", True)),
    ):
        process = subprocess.Popen([*command, *flags])
        try:
            wait_until(lambda: says(*expected))  # noqa: B023
            cluster.run("status", "--wait=60s")
        finally:
            process.kill()
            process.wait()


def test_a_node_that_runs_a_tenth_of_the_time_is_named_and_taken_out(make_cluster):
    cluster = make_cluster(nodes=4)
    slow = next(node for node in cluster.status()["nodes"] if not node["committer"])
    stutter = "while kill -STOP $0; do sleep 0.18; kill -CONT $0; sleep 0.02; done"
    process = subprocess.Popen(["bash", "-c", stutter, str(slow["pid"])])
    try:
        wait_until(lambda: f"Node {slow['id']} is quarantined." in cluster.status()["summary"])
        cluster.connect().create_array("a", (256,), "int32", chunks=(2,))[:] = 1
    finally:
        process.kill()
        process.wait()
        os.kill(slow["pid"], signal.SIGCONT)
    wait_until(lambda: cluster.status()["healthy"])
