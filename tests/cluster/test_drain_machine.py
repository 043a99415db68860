"""`upwell drain MACHINE` drains all of the machine's nodes, or none."""

import subprocess

from harness import BINARY, free_ports, wait_until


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
