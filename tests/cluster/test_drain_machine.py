"""`upwell drain MACHINE` drains all of the machine's nodes, or none."""

import contextlib
import subprocess

import numpy as np
from harness import BINARY, free_ports, wait_until
from test_last_copy import cached_but_damaged_in_the_archive

import upwell


def test_a_refused_drain_retires_no_node(make_cluster, tmp_path):
    cluster = make_cluster(nodes=3)
    command = [BINARY, "node", "--config", cluster.dir / "upwell.toml", "--dir", tmp_path / "other"]
    command += [f"--listen=127.0.0.1:{free_ports(1)}", "--http=off", "--machine=other"]
    with subprocess.Popen(command) as process:
        try:
            wait_until(lambda: len(cluster.status()["nodes"]) == 4)
            first = cluster.status()["nodes"][0]["machine"]
            refused = cluster.run("drain", first, check=False)
            assert refused.returncode == 2 and "fewer than two nodes" in refused.stderr
            assert not [node for node in cluster.status()["nodes"] if "drain" in node["state"]]
        finally:
            process.kill()


def test_a_refused_drain_retires_no_node_while_another_is_down_and_draining(cluster, tmp_path):
    def states():
        return [node["state"] for node in cluster.status()["nodes"]]

    with contextlib.ExitStack() as stack:
        for number in (4, 5):
            words = [BINARY, "node", "--config", cluster.dir / "upwell.toml", "--machine=other"]
            words += [f"--dir={tmp_path}/{number}", f"--listen=127.0.0.1:{free_ports(1)}"]
            last = stack.enter_context(subprocess.Popen([*words, "--http=off"]))
            stack.callback(last.kill)
            wait_until(lambda count=number: states() == ["up"] * count)
        # Node 5 cannot hand its writes over while the archive is away, and dies amid its drain.
        (cluster.dir / "archive").rename(tmp_path / "away")
        cluster.connect().create_array("a", (1, 256), "int8", chunks=(1, 1))[:] = 1
        cluster.run("drain", 5, "--timeout=1s", check=False)
        assert states()[4] == "draining"
        last.kill()
        wait_until(lambda: states()[4] == "down")
        (tmp_path / "away").rename(cluster.dir / "archive")

        refused = cluster.run("drain", cluster.status()["nodes"][0]["machine"], check=False)
        assert "fewer than two nodes" in refused.stderr
        assert states()[:3] == ["up"] * 3


def test_a_machine_that_is_down_does_not_count_as_the_second(cluster, tmp_path):
    def states():
        return [node["state"] for node in cluster.status()["nodes"]]

    with contextlib.ExitStack() as stack:
        for number in (4, 5):
            words = [BINARY, "node", "--config", cluster.dir / "upwell.toml", "--http=off"]
            words += [f"--dir={tmp_path}/{number}", f"--listen=127.0.0.1:{free_ports(1)}"]
            last = stack.enter_context(subprocess.Popen([*words, f"--machine=m{number}"]))
            stack.callback(last.kill)
            wait_until(lambda count=number: states() == ["up"] * count)
        last.kill()
        wait_until(lambda: states()[4] == "down")
        assert "writes would stop" in cluster.run("drain", "m4", "--timeout=3s", check=False).stderr
        cluster.connect().create_array("a", 2, "int8")[:] = 1
        cluster.run("drain", "m5")
        cluster.run("drain", "m4")


def test_a_machine_with_the_last_sound_copy_of_a_chunk_hands_it_over(cluster, tmp_path):
    cells = cached_but_damaged_in_the_archive(cluster)
    with contextlib.ExitStack() as stack:
        for number in (4, 5):
            words = [BINARY, "node", "--config", cluster.dir / "upwell.toml", "--http=off"]
            words += [f"--dir={tmp_path}/{number}", f"--listen=127.0.0.1:{free_ports(1)}"]
            stack.callback(stack.enter_context(subprocess.Popen([*words, "--machine=other"])).kill)
            wait_until(lambda count=number: len(cluster.status()["nodes"]) == count)
        cluster.run("drain", cluster.status()["nodes"][0]["machine"])
        address = f"127.0.0.1:{words[-1].rpartition(':')[2]}"
        db = upwell.connect(address, credentials=cluster.dir / "credentials/admin")
        np.testing.assert_array_equal(db["a"][:], cells)
