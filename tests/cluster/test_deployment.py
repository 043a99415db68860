"""The steps of docs/operations.md, with loopback addresses standing in for three machines."""

import json
import os
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import BINARY, ROOT, free_ports, upwell, wait_until

import upwell as package

MACHINES = (1, 2, 3)


class Deployment:
    def __init__(self, root, host="127.0.0.{}", members=MACHINES, founders=MACHINES):
        self.founders = founders
        self.members = members
        self.host = host.format
        self.root = root
        self.port = free_ports(11)
        self.address = f"{self.host(1)}:{self.port}"
        self.running = {}
        self.etcd_flags = []
        self.init()

    def init(self):
        root = self.root
        etcd = ",".join(f"{self.host(m)}:{self.port + 2 * m - 1}" for m in self.members)
        upwell(
            "init",
            root / "etc",
            "--etcd",
            etcd,
            "--archive",
            root / "archive",
            f"--founders={len(self.founders)}",
        )

    def command(self, kind, machine):
        words = [kind, "--config", self.root / "etc/upwell.toml"]
        if kind == "etcd":
            own = (
                f"--member={machine}" if machine in self.members else f"--host={self.host(machine)}"
            )
            return [*words, own, *self.etcd_flags, f"--etcd-dir={self.root}/etcd-{machine}"]
        listen = f"--listen={self.host(machine)}:{self.port}"
        return [*words, listen, "--http=off", f"--dir={self.root}/node-{machine}"]

    def start(self, kind, machine):
        with open(self.root / f"{kind}-{machine}.log", "a") as log:
            command = [BINARY, *self.command(kind, machine)]
            self.running[kind, machine] = subprocess.Popen(command, stdout=log, stderr=log)

    def await_etcd(self, machine):
        """Until its process has become etcd."""
        name = Path(f"/proc/{self.running['etcd', machine].pid}/comm")
        deadline = time.monotonic() + 120
        while name.read_text() != "etcd\n":
            assert time.monotonic() < deadline
            time.sleep(0.05)

    def etcd_status(self, machine):
        keys = self.credentials("etcd")
        command = [
            "etcdctl",
            f"--endpoints=https://{self.host(machine)}:{self.port + 2 * machine - 1}",
        ]
        command += [f"--cacert={keys}/ca.pem", f"--cert={keys}/cert.pem", f"--key={keys}/key.pem"]
        command += ["endpoint", "status", "-w=json"]
        said = wait_until(
            lambda: json.loads(subprocess.run(command, capture_output=True).stdout or "null")
        )
        return said[0]["Status"]

    def leader(self):
        def leads(machine):
            status = self.etcd_status(machine)
            return status.get("leader") == status["header"]["member_id"]

        running = [machine for machine in self.members if ("etcd", machine) in self.running]
        return wait_until(lambda: next(filter(leads, running), None))

    def found(self, before_nodes=lambda: None):
        for machine in self.members:
            upwell(*self.command("etcd", machine), "--found")
            self.start("etcd", machine)
        before_nodes()
        for machine in self.founders:
            self.start("node", machine)
        assert self.run("reader", "status", "--wait=2min").returncode == 0

    def scrap(self):
        """Leaves only the settings, the credentials and the archive."""
        for kind, machine in list(self.running):
            self.stop(kind, machine)
            shutil.rmtree(self.root / f"{kind}-{machine}", ignore_errors=True)

    def stop(self, kind, machine, number=signal.SIGKILL):
        process = self.running.pop((kind, machine))
        process.send_signal(number)
        return process.wait(timeout=120)

    def credentials(self, role):
        return str(self.root / "etc/credentials" / role)

    def run(self, role, *words):
        target = ["--cluster", self.address, "--credentials", self.credentials(role)]
        return upwell(*words, *target, check=False)

    def connect(self, role):
        return package.connect(self.address, credentials=self.credentials(role))


def copy_running(pid, source, target):
    os.kill(pid, signal.SIGSTOP)
    subprocess.run(["cp", "-a", "--sparse=always", source, target], check=True)
    os.kill(pid, signal.SIGCONT)


@pytest.fixture
def deployment(tmp_path):
    deployment = Deployment(tmp_path)
    try:
        deployment.found()
        yield deployment
    finally:
        deployment.scrap()


def test_each_token_allows_only_its_role_over_tls(deployment, tmp_path):
    deployment.connect("writer").create_array("a", shape=(4,), dtype="int8")[:] = 5
    array = deployment.connect("reader")["a"]
    assert array[:].tolist() == [5] * 4
    with pytest.raises(package.PermissionDenied):
        array[0] = 6
    assert deployment.run("reader", "delete", "a").returncode == 1
    assert "admin" in deployment.run("writer", "flush").stderr
    assert deployment.run("admin", "flush").returncode == 0

    shutil.copytree(deployment.credentials("admin"), deployment.credentials("plain"))
    (tmp_path / "etc/credentials/plain/ca.pem").unlink()
    assert deployment.run("plain", "ls", "--timeout=1s").returncode == 1

    assert deployment.stop("node", 3, signal.SIGTERM) == 0
    assert json.loads(deployment.run("reader", "status", "--json").stdout)["safe"]


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_an_etcd_member_catches_up_before_it_votes(deployment, tmp_path, disk):
    array = deployment.connect("writer").create_array("a", shape=(4,), dtype="int8")
    second = deployment.command("etcd", 2)
    assert "stop it first" in upwell(*second, "--trust-disk", check=False).stderr
    deployment.stop("etcd", 2)
    assert upwell(*second, "--found", check=False).returncode == 1
    if disk == "empty":
        shutil.rmtree(tmp_path / "etcd-2")
    array[:] = 8

    deployment.start("etcd", 2)
    deployment.await_etcd(2)
    deployment.stop("etcd", 1)
    array[:2] = 9  # Needs the new member's vote.
    assert array[:].tolist() == [9, 9, 8, 8]


def test_an_old_etcd_disk_does_not_outvote_the_only_copy_of_a_write(deployment, tmp_path):
    array = deployment.connect("writer").create_array("a", shape=(4,), dtype="int8")
    copy_running(deployment.running["etcd", 1].pid, tmp_path / "etcd-1", tmp_path / "old")
    deployment.stop("etcd", 2)
    array[:] = 7  # Only members 1 and 3 have it, and then only member 3.
    for kind, machine in list(deployment.running):
        deployment.stop(kind, machine)
    shutil.rmtree(tmp_path / "etcd-1")
    (tmp_path / "old").rename(tmp_path / "etcd-1")

    for machine in (1, 2):
        deployment.start("etcd", machine)
    for machine in MACHINES:
        deployment.start("node", machine)
    assert deployment.run("reader", "status", "--wait=4s").returncode != 0
    wait_until(lambda: "disk may be old" in (tmp_path / "etcd-2.log").read_text())
    wait_until(lambda: "waiting for https://127.0.0.3" in (tmp_path / "etcd-1.log").read_text())
    deployment.start("etcd", 3)
    assert deployment.run("reader", "status", "--wait=2min").returncode == 0
    assert deployment.connect("reader")["a"][:].tolist() == [7] * 4


def test_a_trusted_etcd_disk_starts_without_an_absent_member(deployment):
    array = deployment.connect("writer").create_array("a", shape=(4,), dtype="int8")
    for machine in (1, 2):
        deployment.stop("etcd", machine)
    upwell(*deployment.command("etcd", 2), "--trust-disk")
    deployment.start("etcd", 2)
    deployment.await_etcd(2)
    array[:] = 9
    assert array[:].tolist() == [9] * 4


def test_an_etcd_machine_is_replaced_while_writes_go_on(deployment, tmp_path):
    array = deployment.connect("writer").create_array("a", shape=(4,), dtype="int32")
    enough = threading.Event()

    def write():
        count = 0
        while not enough.wait(0.02) or not count:
            array[:] = count = count + 1
        return count

    def refusal(config, member, folder):
        words = [f"--config={config}", f"--member={member}", f"--etcd-dir={tmp_path / folder}"]
        done = upwell("etcd", *words, check=False)
        assert done.returncode != 0
        return done.stderr

    def all_are_up():
        status = json.loads(deployment.run("reader", "status", "--json").stdout or "{}")
        running = {deployment.running["node", machine].pid for machine in MACHINES}
        up = {node["pid"] for node in status.get("nodes", []) if node["state"] == "up"}
        return up == running and status["safe"]

    config, stale = tmp_path / "etc/upwell.toml", tmp_path / "etc/stale.toml"
    old, new = f"127.0.0.3:{deployment.port + 5}", f"127.0.0.4:{deployment.port + 7}"
    with ThreadPoolExecutor() as pool:
        written = pool.submit(write)
        try:
            shutil.copy(config, stale)
            config.write_text(stale.read_text().replace(old, new))
            upwell("etcd", "--config", config, "--certify")
            assert "still answers" in refusal(config, 3, "etcd-3-new")
            misplaced = tmp_path / "etc/misplaced.toml"
            text = stale.read_text().replace(f",{old}", "").replace('etcd = "', f'etcd = "{new},')
            misplaced.write_text(text)
            assert "in its place in the list" in refusal(misplaced, 1, "etcd-3-new")

            deployment.stop("etcd", 3)
            (tmp_path / "etcd-3").rename(tmp_path / "retired")
            deployment.start("etcd", 3)
            deployment.await_etcd(3)
            for machine in MACHINES:
                assert deployment.stop("node", machine, signal.SIGTERM) == 0
                deployment.start("node", machine)
                wait_until(all_are_up, 120)
            assert deployment.run("reader", "status", "--wait=2min").returncode == 0

            assert "still answers" in refusal(stale, 3, "retired")  # The old machine is back.
            deployment.stop("etcd", 1)
        finally:
            enough.set()
    array[:2] = -1  # Needs the new member's vote.
    assert array[:].tolist() == [-1, -1, written.result(), written.result()]
    deployment.start("etcd", 1)
    deployment.await_etcd(1)


@pytest.mark.parametrize("dead", [False, True])
def test_drain_says_that_etcd_needs_another_machine(deployment, dead):
    if dead:
        deployment.stop("node", 3)
        deployment.stop("etcd", 3)
        wait_until(lambda: "the etcd member at" in deployment.run("reader", "status").stdout)
    nodes = json.loads(deployment.run("reader", "status", "--json").stdout)["nodes"]
    [third] = [node["id"] for node in nodes if node["address"].startswith("127.0.0.3")]
    done = deployment.run("admin", "drain", str(third))
    assert (done.returncode, "Replacing an etcd machine" in done.stderr) == (0, True), done.stderr


def test_the_archive_alone_is_a_backup_and_the_secrets_can_change(deployment, tmp_path):
    deployment.connect("writer").create_array("a", shape=(4,), dtype="int8")[:] = 3
    assert deployment.run("admin", "flush").returncode == 0
    deployment.scrap()
    shutil.rmtree(tmp_path / "etc")
    deployment.init()
    deployment.found(lambda: upwell("recover", "--config", tmp_path / "etc/upwell.toml"))
    assert deployment.connect("reader")["a"][:].tolist() == [3] * 4


def test_init_never_replaces_credentials(tmp_path):
    words = ["init", tmp_path, "--etcd=localhost:2379", f"--archive={tmp_path}/archive"]
    upwell(*words)
    upwell("node", "--config", tmp_path / "upwell.toml", "--check")
    token = (tmp_path / "credentials/admin/token").read_text()
    assert upwell(*words, check=False).returncode == 1
    assert (tmp_path / "credentials/admin/token").read_text() == token


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="needs systemd")
def test_systemd_accepts_the_units(tmp_path):
    for unit in (ROOT / "deploy").glob("*.service"):
        text = unit.read_text().replace("/usr/local/bin/upwell", str(BINARY))
        (tmp_path / unit.name).write_text(text)
    command = ["systemd-analyze", "verify", *tmp_path.glob("*.service")]
    done = subprocess.run(command, capture_output=True, text=True)
    assert (done.returncode, "upwell" in done.stderr) == (0, False), done.stderr


@pytest.mark.skipif(not shutil.which("promtool"), reason="needs promtool")
def test_the_alerts_fire_when_they_should():
    subprocess.run(["promtool", "test", "rules", ROOT / "deploy/alerts_test.yml"], check=True)
