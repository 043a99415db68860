"""A recovery after a flush knows which nodes were drained."""

import subprocess

from harness import BINARY, free_ports, upwell, wait_until


def recover(cluster):
    cluster.down()
    upwell("recover", "--dir", cluster.dir, "--discard-etcd")
    cluster.up()


def states(cluster):
    return [node["state"] for node in cluster.status()["nodes"]]


def test_a_drained_node_stays_drained(make_cluster):
    cluster = make_cluster(checkpoint_interval="1h")
    cluster.connect().create_array("a", 2, "int32")[:] = 1
    cluster.run("flush")
    cluster.run("drain", 3)
    cluster.run("flush")
    recover(cluster)
    assert states(cluster) == ["up", "up", "drained"]


def test_a_node_at_the_address_of_a_drained_one_is_not_taken_for_it(make_cluster, tmp_path):
    cluster = make_cluster(checkpoint_interval="1h")
    array = cluster.connect().create_array("a", 2, "int32")
    words = [BINARY, "node", "--config", cluster.dir / "upwell.toml", "--http=off"]
    words.append(f"--listen=127.0.0.1:{free_ports(1)}")

    def run_node(name, meanwhile):
        with subprocess.Popen([*words, f"--dir={tmp_path / name}"]) as node:
            try:
                wait_until(lambda: states(cluster).count("up") == 4 or node.poll() is not None)
                assert node.poll() is None
                meanwhile()
            finally:
                node.kill()

    run_node("old", lambda: cluster.run("drain", 4))
    array[:] = 1
    cluster.run("flush")
    run_node("new", lambda: cluster.run("flush"))
    recover(cluster)
    run_node("new", lambda: None)
