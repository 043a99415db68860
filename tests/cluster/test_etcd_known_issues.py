"""What still goes wrong around etcd. The README's known issues describe each."""

import contextlib
import shutil
import signal
import subprocess

import pytest
from harness import upwell, wait_until
from test_deployment import Deployment
from test_old_etcd import go_back
from test_up import ETCD

import upwell as package


@pytest.mark.xfail(raises=AssertionError, reason="they cannot tell that no disk is old")
def test_two_members_start_after_a_power_cut_that_the_third_did_not_survive(tmp_path):
    site = Deployment(tmp_path)
    try:
        site.found()
        for machine in (1, 2, 3):
            site.stop("etcd", machine)
        for machine in (1, 2):
            site.start("etcd", machine)
        wait_until(lambda: site.run("admin", "flush", "--timeout=2s").returncode == 0, 5)
    finally:
        site.scrap()


@pytest.mark.xfail(raises=AssertionError, reason="a power cut that takes one node looks the same")
def test_no_node_serves_snapshots_of_all_disks_but_one(cluster, tmp_path):
    cluster.connect().create_array("a", shape=(1,), dtype="int8")[:] = 1
    cluster.down()
    subprocess.run(["cp", "-a", "--sparse=always", cluster.dir, tmp_path / "old"], check=True)
    cluster.up()
    cluster.connect()["a"][:] = 2
    cluster.down()
    for node in ("node-1", "node-2"):  # A snapshot brings back the very file, and not a copy.
        note, old_note = (top / node / "log-bookmark" for top in (cluster.dir, tmp_path / "old"))
        old_bytes = old_note.read_bytes()
        note.rename(old_note)
        old_note.write_bytes(old_bytes)
    go_back(cluster, tmp_path / "old", [*ETCD, "node-1", "node-2", "archive"])
    upwell("up", "--dir", cluster.dir, check=False)
    try:
        value = cluster.connect(timeout=15)["a"][0]
    except package.Error:
        return
    assert value == 2


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="it sees what a last survivor sees")
def test_a_node_that_wakes_on_an_old_log_serves_nothing_while_the_archive_is_away(tmp_path):
    site = Deployment(tmp_path)

    def restart_etcd(meanwhile):
        for machine in (1, 2, 3):
            site.stop("etcd", machine)
        for machine in (1, 2, 3):
            meanwhile(tmp_path / f"etcd-{machine}", tmp_path / f"copy-{machine}")
            site.start("etcd", machine)

    def put_back(folder, copy):
        shutil.rmtree(folder)
        copy.rename(folder)

    def connect(machine):
        address = f"{site.host(machine)}:{site.port}"
        return package.connect(address, credentials=site.credentials("admin"), timeout=30)

    try:
        site.found()
        site.running["node", 1].send_signal(signal.SIGSTOP)
        restart_etcd(lambda folder, copy: subprocess.run(["cp", "-a", folder, copy], check=True))
        connect(2).create_group("new")
        (tmp_path / "archive").rename(tmp_path / "away")
        restart_etcd(put_back)
        wait_until(lambda: None not in (site.running["node", other].poll() for other in (2, 3)))
        site.running["node", 1].send_signal(signal.SIGCONT)
        with contextlib.suppress(package.Error):
            assert "new" in connect(1)
    finally:
        site.scrap()
