"""`upwell node` in a running cluster: stopping, racks, and what it refuses."""

import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from harness import BINARY, free_ports, upwell, wait_until


def levels(cluster):
    return {node["level_now"] for node in cluster.status()["nodes"]}


def test_a_rolling_upgrade_across_a_level_under_load_fails_no_request(make_cluster):
    cluster = make_cluster(nodes=4, checkpoint_interval="1s")
    (old_level,) = levels(cluster)
    clients = 4
    cluster.connect().create_array(
        "a", shape=(clients, 96, 96), chunks=(2, 32, 32), dtype="int64", fill_value=0
    )
    done = threading.Event()
    rounds = [0] * clients

    def work(client):
        array = cluster.connect()["a"]
        while not done.is_set():
            rounds[client] += 1
            array[client] = rounds[client]
            assert (array[client] == rounds[client]).all()
            other = array[(client + 1) % clients]
            assert other.min() == other.max()

    def work_a_while():
        goal = max(rounds) + 3
        wait_until(lambda: min(rounds) >= goal or any(job.done() for job in jobs))

    with ThreadPoolExecutor(clients) as pool:
        jobs = [pool.submit(work, client) for client in range(clients)]
        try:
            for node in range(1, 5):
                work_a_while()
                assert levels(cluster) == {old_level}
                cluster.kill(f"node-{node}", number=signal.SIGTERM)
                assert cluster.log(f"node-{node}").endswith("stopped\n")
                assert cluster.status()["safe"]  # Its shards had two other homes before it left.
                next_release = BINARY.with_name("upwell_next")
                subprocess.run([next_release, "up", "--dir", cluster.dir], check=True, timeout=180)
            wait_until(lambda: levels(cluster) == {old_level + 1})
            cluster.run("flush")  # Every node compares its state at this checkpoint.
            work_a_while()
            cluster.kill("node-1", number=signal.SIGTERM)
            assert upwell("up", "--dir", cluster.dir, check=False).returncode != 0
            assert "upgrade Upwell" in cluster.log("node-1")
            work_a_while()
        finally:
            done.set()
        for job in jobs:
            job.result()
    np.testing.assert_array_equal(cluster.connect()["a"][:, 95, 95], rounds)


def test_every_shard_has_a_copy_in_each_of_two_racks(make_cluster):
    cluster = make_cluster(nodes=4, racks=2)
    array = cluster.connect().create_array("a", shape=(4, 256), chunks=(1, 2), dtype="int32")
    array[:] = 7
    assert [node["rack"] for node in cluster.status()["nodes"]] == ["rack-1", "rack-2"] * 2
    cluster.kill("node-1", "node-3")
    assert (array[:] == 7).all()


def start_extra_node(cluster, *flags):
    config = cluster.dir / "upwell.toml"
    listen = f"--listen=127.0.0.1:{free_ports(1)}"
    return upwell("node", "--config", config, listen, "--http=off", *flags, check=False, timeout=60)


def test_a_directory_in_use_or_of_another_cluster_is_refused(make_cluster, tmp_path):
    ours, theirs = make_cluster(nodes=2), make_cluster(nodes=2)
    theirs.down()
    for flags, cause in [
        (["--dir", ours.dir / "node-1"], "another"),
        (["--dir", theirs.dir / "node-1"], "another cluster"),
        (["--dir", tmp_path / "new", "--archive", theirs.dir / "archive"], "another cluster"),
    ]:
        refused = start_extra_node(ours, *flags)
        assert refused.returncode == 1
        assert cause in refused.stderr
    assert len(ours.status()["nodes"]) == 2
    theirs.up()


@pytest.mark.parametrize(
    ("line", "complaint"),
    [
        ('memory = "256 gigs"', "upwell.toml:4: memory:"),
        ("memory = 256GB", "memory = 256GB"),
        ('memroy = "256GB"', '"memroy" is not a setting'),
        ('listen = "127.0.0.1:7400"', "upwell init"),
        ('listen = "0.0.0.0:7400"', "upwell init"),
        ('credentials = "missing"', "credentials:"),
    ],
)
def test_a_bad_settings_file_is_refused_by_key(tmp_path, line, complaint):
    config = tmp_path / "upwell.toml"
    config.write_text('dir = "node"\narchive = "archive"\netcd = ["localhost:2379"]\n')
    upwell("init", site := tmp_path / "site", "--etcd=localhost:2379", "--archive=archive")
    upwell("node", "--config", config, "--check", "--credentials", site / "credentials/node")
    config.write_text(config.read_text() + line)
    refused = upwell("node", "--config", config, "--check", check=False)
    assert refused.returncode == 2
    assert complaint in refused.stderr
    assert set(tmp_path.iterdir()) == {config, site}
