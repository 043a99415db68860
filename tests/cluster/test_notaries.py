"""Notaries on real sockets. As a script, this file runs one function in a network of its own."""

import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import LocalCluster, wait_until
from test_deployment import Deployment
from test_etcd_sites import OWN_NETWORK, has_own_network

import upwell

STEPS = 200
NODES = ("node-1", "node-2", "node-3")


class Sweep:
    """A reader whose next step is in its process, and a writer with a connection of its own."""

    def __init__(self, writer, reader):
        self.written = writer.create_array("sea", (STEPS, 8), "int32", chunks=(1, 2))
        self.written[:] = 1
        self.expected = [1] * STEPS
        self.array, self.step = reader["sea"], 0

    def read(self):
        """Checks the next step, and gives whether it was already there."""
        before = self.array.stats().already_there
        assert self.array[self.step].tolist() == [self.expected[self.step]] * 8
        self.step = (self.step + 1) % STEPS
        time.sleep(0.02)
        return self.array.stats().already_there > before

    def hold(self):
        wait_until(lambda: sum(self.read() for _ in range(5)) > 2)

    def overwrite(self):
        self.written[self.step] = self.expected[self.step] + 1
        self.expected[self.step] += 1

    def ambush(self):
        self.hold()
        self.overwrite()
        self.read()


def sweep_of(cluster):
    return Sweep(cluster.connect(timeout=61), cluster.connect(timeout=62))


def notaries(cluster):
    return {node["id"] for node in cluster.status()["nodes"] if node.get("notary_now")}


def await_panel(cluster):
    return wait_until(lambda: len(seated := notaries(cluster)) == 3 and seated)


def says(cluster, words):
    return words in " ".join(cluster.run("status", check=False).stdout.split())


def test_a_node_whose_udp_port_is_taken_serves_but_is_no_notary(cluster):
    sweep = sweep_of(cluster)
    sweep.hold()
    cluster.kill("node-1")
    port = int(cluster.address.split(",")[0].rpartition(":")[2])
    with socket.socket(type=socket.SOCK_DGRAM) as squatter:

        def take_port():  # A dying process lets go of its lock before its sockets.
            try:
                squatter.bind(("127.0.0.1", port))
            except OSError:
                return False
            return True

        wait_until(take_port)
        cluster.up()
        assert "this node will be no notary" in cluster.log("node-1")
        wait_until(lambda: notaries(cluster) == {2, 3})
        sweep.ambush()
        cluster.kill("node-2")  # Of a panel of two, one is enough for a note.
        sweep.overwrite()
        sweep.read()
        wait_until(lambda: not notaries(cluster))
    cluster.up()
    cluster.kill("node-1")
    cluster.up()
    await_panel(cluster)
    sweep.ambush()


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_a_forked_child_and_its_parent_both_hear_the_notaries(cluster):
    sweep = sweep_of(cluster)
    sweep.hold()
    if not (child := os.fork()):
        try:
            sweep.hold()
            os._exit(0)
        finally:
            os._exit(1)
    while not (ended := os.waitid(os.P_PID, child, os.WEXITED | os.WNOHANG)):
        sweep.hold()
    assert ended.si_status == 0
    sweep.ambush()


def test_without_any_notary_only_overwrites_wait_until_they_are_declared_dead(make_cluster):
    cluster = make_cluster(nodes=6, failure_timeout="5s")  # No notary is replaced by chance.
    sweep = sweep_of(cluster)
    land = cluster.connect(timeout=280).create_array("land", (2, 8), "int32")
    land[:] = 1
    cluster.run("flush")
    sweep.hold()
    dead = sorted(await_panel(cluster))
    assert "is not dead" in cluster.run("drain", "--dead", dead[0], check=False).stderr
    for node in dead:  # Or the first might be replaced before the second is killed.
        cluster.signal(f"node-{node}", signal.SIGSTOP)
    cluster.kill(*(f"node-{node}" for node in dead))
    advice = "upwell drain --dead {} {} {}".format(*dead)
    wait_until(lambda: says(cluster, advice))

    overwriting = ThreadPoolExecutor().submit(land.__setitem__, 0, 2)
    for _ in range(50):
        sweep.read()
    sweep.written.append([7] * 8)
    sweep.written.publish(STEPS)
    assert sweep.array[-1].tolist() == [7] * 8
    assert (land[:] == 1).all() and not overwriting.done()

    cluster.run("drain", "--dead", *dead)
    overwriting.result()
    assert (land[0] == 2).all()
    sweep.overwrite()
    sweep.read()
    assert await_panel(cluster).isdisjoint(dead)
    sweep.ambush()
    cluster.run("status", "--wait=1min")


@pytest.mark.parametrize("directories", ["kept", "lost"])
def test_a_cluster_that_was_killed_whole_needs_no_operator(cluster, directories):
    sweep = sweep_of(cluster)
    cluster.run("flush")
    sweep.hold()
    cluster.kill(*NODES)
    if directories == "lost":
        for name in NODES:
            shutil.rmtree(cluster.dir / name)
    cluster.up()
    sweep.overwrite()
    sweep.read()
    await_panel(cluster)
    sweep.ambush()


def test_restarted_notaries_do_not_confirm_cells_whose_marks_they_have_lost(cluster):
    sweep = sweep_of(cluster)
    sweep.hold()
    blocks = sweep.array.stream([0, 1, 2])  # Unlike guesses, these are kept however long it takes.
    next(blocks)
    sweep.hold()
    sweep.written[1] = 2
    cluster.kill(*NODES)
    cluster.up()
    assert next(blocks).tolist() == [2] * 8


def test_a_revoked_reader_gets_none_of_the_cells_that_it_holds(cluster, tmp_path):
    cluster.run("user", "add", "ana", "--out", tmp_path / "ana", "--read", "sea")
    sweep = Sweep(cluster.connect(), cluster.connect(credentials=tmp_path / "ana"))
    sweep.hold()
    cluster.run("user", "revoke", "ana")
    with pytest.raises(upwell.PermissionDenied):
        sweep.read()


def block_udp(root):
    def block():
        rule = "type filter hook input priority 0; meta l4proto udp drop;"
        subprocess.run(["nft", f"table inet wall {{ chain in {{ {rule} }}; }}"], check=True)

    cluster, advice = LocalCluster(root / "cluster"), "let UDP reach the nodes' ports"
    block()
    try:
        cluster.up(nodes=3, memory="128MiB", disk="512MiB")
        sweep = sweep_of(cluster)
        for _ in range(10):
            assert not sweep.read()
            sweep.overwrite()
            assert not sweep.read()
        assert cluster.status()["totals"]["notary_reads"] == 0
        wait_until(lambda: says(cluster, advice))

        subprocess.run(["nft", "delete table inet wall"], check=True)
        sweep.hold()
        wait_until(lambda: not says(cluster, advice))
        sweep.hold()
        block()
        sweep.overwrite()
        assert not any(sweep.read() for _ in range(10))
    finally:
        cluster.destroy()


def deploy_on(root, host):
    deployment = Deployment(root, host=host)
    try:
        deployment.found()
        Sweep(deployment.connect("writer"), deployment.connect("reader")).ambush()
        array = deployment.connect("admin")["sea"]

        def nodes_hear_them():
            array[7]
            status = json.loads(deployment.run("reader", "status", "--json").stdout)
            return status["totals"]["notary_reads"]

        wait_until(nodes_hear_them)
    finally:
        deployment.scrap()


def use_ipv6(root):
    for machine in 1, 2, 3:
        subprocess.run(
            ["ip", "address", "add", f"fd00::{machine}", "dev", "lo", "nodad"], check=True
        )
    deploy_on(root, "[fd00::{}]")


def use_host_names(root):
    """One name has an address of IPv4, one of IPv6, and one has both."""
    subprocess.run(["ip", "address", "add", "fd00::3", "dev", "lo", "nodad"], check=True)
    names = "127.0.0.1 localhost sea1\n::1 sea2\n127.0.0.3 sea3\nfd00::3 sea3\n"
    (root / "hosts").write_text(names)
    subprocess.run(["mount", "--bind", root / "hosts", "/etc/hosts"], check=True)
    deploy_on(root, "sea{}")


@pytest.mark.skipif(
    not (has_own_network() and shutil.which("nft")),
    reason="needs namespaces, nftables and iproute2",
)
@pytest.mark.parametrize("story", [block_udp, use_ipv6, use_host_names])
def test_reads_are_right_at_sites_that(story, tmp_path):
    command = [*OWN_NETWORK, "--mount", sys.executable, __file__, story.__name__, tmp_path]
    subprocess.run(command, check=True)


if __name__ == "__main__":
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    globals()[sys.argv[1]](Path(sys.argv[2]))
