"""A member of etcd rejoins the others: interrupted at every step, and with every kind of disk."""

import json
import shutil
import signal
import subprocess

import pytest
from etcd_steps import Stepper
from harness import LocalCluster, upwell, wait_until
from test_deployment import MACHINES, Deployment, copy_running
from test_up import ETCD, assert_holds, etcd_identities, write


@pytest.fixture
def stepper(tmp_path):
    return Stepper(tmp_path / "bin")


@pytest.fixture
def site(tmp_path):
    site = Deployment(tmp_path)
    try:
        site.found()
        site.connect("writer").create_array("a", shape=(1,), dtype="int32")[:] = 1
        yield site
    finally:
        site.scrap()


def identities(site):
    secrets = site.root / "etc/credentials/etcd"
    command = ["etcdctl", f"--endpoints=https://{site.host(2)}:{site.port + 3}"]
    command += [f"--cacert={secrets}/ca.pem", f"--cert={secrets}/cert.pem"]
    command += [f"--key={secrets}/key.pem", "--command-timeout=60s", "member", "list", "-w=json"]
    members = json.loads(subprocess.check_output(command))["members"]
    return {one["name"]: one["ID"] for one in members if not one.get("isLearner")}


def put_back(copy, directory):
    shutil.rmtree(directory)
    copy.rename(directory)


def stop_all(site):
    """A power cut. If each were awaited in turn, the last node could go on alone meanwhile."""
    for process in site.running.values():
        process.kill()
    for kind, machine in list(site.running):
        site.stop(kind, machine)


def start_all(site, kind):
    for machine in MACHINES:
        site.start(kind, machine)


def assert_third_votes(site, expected):
    site.stop("etcd", 1)
    array = site.connect("writer")["a"]
    wait_until(lambda: site.run("admin", "flush").returncode == 0)
    assert array[0] == expected


@pytest.mark.parametrize("disk", ["sound", "empty"])
def test_a_member_may_be_killed_at_every_step(site, stepper, disk):
    before = identities(site)
    site.stop("etcd", 3, signal.SIGTERM)
    if disk == "empty":
        shutil.rmtree(site.root / "etcd-3")
    site.running["etcd", 3] = stepper.kill_at_every_step(*site.command("etcd", 3))
    assert (identities(site) == before) == (disk == "sound")
    assert_third_votes(site, 1)


@pytest.mark.parametrize("disk", ["sound", "empty"])
def test_up_may_be_killed_at_every_step(cluster, stepper, disk):
    write(cluster, "a")
    before = etcd_identities(cluster)
    cluster.kill("etcd-3")
    if disk == "empty":
        shutil.rmtree(cluster.dir / "etcd-3")
    assert stepper.kill_at_every_step("up", "--dir", cluster.dir).wait() == 0
    cluster.up()
    assert (etcd_identities(cluster) == before) == (disk == "sound")
    cluster.kill("etcd-1")
    wait_until(lambda: cluster.run("flush", check=False).returncode == 0)
    assert_holds(cluster, "a")


@pytest.mark.parametrize("disk", ["sound", "old", "empty"])
def test_a_member_paused_at_any_step_stops_no_write_and_is_not_called_up(site, stepper, disk):
    before, directory = identities(site), site.root / "etcd-3"
    array = site.connect("writer")["a"]
    copy_running(site.running["etcd", 3].pid, directory, site.root / "old")
    array[0] = 2
    site.stop("etcd", 3, signal.SIGTERM)
    if disk == "old":
        put_back(site.root / "old", directory)
    if disk == "empty":
        shutil.rmtree(directory)
    wait_until(lambda: site.run("reader", "status", "--check").returncode != 0)
    site.running["etcd", 3] = stepper.start(*site.command("etcd", 3))
    for count, call in enumerate(stepper.steps(site.running["etcd", 3])):
        array[0] = count
        if "HashKV" in call:  # It has had its vote for some steps.
            assert site.run("reader", "status", "--wait=1s").returncode != 0
    assert (identities(site) == before) == (disk != "empty")
    assert not list(directory.glob("aside-*")) or disk == "old"
    assert_third_votes(site, count)


@pytest.mark.parametrize("step", ["DeleteRange", "MoveLeader", "HashKV"])
def test_a_machine_that_fails_during_anothers_restart_takes_no_write_along(site, stepper, step):
    site.stop("etcd", 3, signal.SIGTERM)
    site.connect("writer")["a"][0] = 2
    site.running["etcd", 3] = stepper.start(*site.command("etcd", 3))
    assert any(step in call for call in stepper.steps(site.running["etcd", 3]))
    for machine in MACHINES:
        site.stop("etcd", machine)
    site.stop("node", 1)
    for machine in (2, 3):
        upwell(*site.command("etcd", machine), "--trust-disk")
        site.start("etcd", machine)
    site.address = f"{site.host(2)}:{site.port}"
    wait_until(lambda: site.run("admin", "flush").returncode == 0)
    assert site.connect("reader")["a"][0] == 2


def test_a_disk_from_before_the_others_were_replaced_catches_up(cluster, tmp_path):
    copy_running(cluster.pid("etcd-3"), cluster.dir / "etcd-3", tmp_path / "old")
    for name in ETCD[:2]:
        cluster.kill(name)
        shutil.rmtree(cluster.dir / name)
        cluster.up()
    write(cluster, "a")
    cluster.kill("etcd-3")
    put_back(tmp_path / "old", cluster.dir / "etcd-3")
    cluster.up()
    cluster.kill("etcd-1")
    wait_until(lambda: cluster.run("flush", check=False).returncode == 0)
    assert_holds(cluster, "a")


def test_a_damaged_directory_is_kept(cluster):
    cluster.kill("etcd-2")
    (cluster.dir / "etcd-2/member/snap/db").write_bytes(b"rubbish" * 10000)
    assert upwell("up", "--dir", cluster.dir).stdout == cluster.address + "\n"
    assert list(cluster.dir.glob("etcd-2/aside-*/member/wal/*.wal"))


@pytest.mark.parametrize("longer", [False, True])
def test_a_member_with_another_history_gets_the_others_keys(cluster, tmp_path, longer):
    """Both histories go on from one copy, with no node running."""

    def run_etcd_alone():
        settings = cluster.dir / "upwell.toml"
        text = settings.read_text()
        settings.write_text(text.replace("credentials/node", "missing"))
        assert upwell("up", "--dir", cluster.dir, check=False).returncode != 0
        settings.write_text(text)

    cluster.down()
    for name in ETCD:
        subprocess.run(["cp", "-a", "--sparse=always", cluster.dir / name, tmp_path], check=True)
    run_etcd_alone()
    for _ in range(30 if longer else 3):
        cluster.etcdctl("put", "history", "first")
    cluster.down()
    (cluster.dir / "etcd-1").rename(tmp_path / "first")
    (cluster.dir / "etcd-1").mkdir()
    for name in ETCD:
        put_back(tmp_path / name, cluster.dir / name)
    run_etcd_alone()
    for _ in range(10):
        cluster.etcdctl("put", "history", "second")
    cluster.kill("etcd-1")
    put_back(tmp_path / "first", cluster.dir / "etcd-1")
    cluster.up()
    assert cluster.etcdctl("get", "history", "--print-value-only") == b"second\n"


def test_the_newest_directories_may_be_put_back_one_at_a_time(site):
    root = site.root
    for machine in MACHINES:
        pid = site.running["etcd", machine].pid
        copy_running(pid, root / f"etcd-{machine}", root / f"old-{machine}")
    for value in range(2, 6):  # A member notes a commit only along with a later entry.
        site.connect("writer")["a"][0] = value
    stop_all(site)
    for machine in MACHINES:
        (root / f"etcd-{machine}").rename(root / f"newest-{machine}")
        (root / f"old-{machine}").rename(root / f"etcd-{machine}")
    start_all(site, "etcd")
    for machine in MACHINES:
        site.await_etcd(machine)
    for machine in MACHINES:
        site.stop("etcd", machine)
        put_back(root / f"newest-{machine}", root / f"etcd-{machine}")
        site.start("etcd", machine)
        wait_until(lambda: "earlier copy" in (root / "etcd-1.log").read_text())
    start_all(site, "node")
    assert site.run("reader", "status", "--wait=2min").returncode == 0
    assert site.connect("reader")["a"][0] == 5


def test_up_keeps_a_log_that_reaches_past_the_running_members(cluster, tmp_path):
    for name in ETCD:
        copy_running(cluster.pid(name), cluster.dir / name, tmp_path / f"old-{name}")
    for name in "abc":
        write(cluster, name)
    cluster.down()
    for name in ETCD:
        (cluster.dir / name).rename(tmp_path / name)
        (tmp_path / f"old-{name}").rename(cluster.dir / name)
    assert "gone backwards" in upwell("up", "--dir", cluster.dir, check=False).stderr
    for name in ETCD[:2]:
        cluster.kill(name)
        put_back(tmp_path / name, cluster.dir / name)
        assert "earlier copy" in upwell("up", "--dir", cluster.dir, check=False).stderr
    cluster.kill("etcd-3")
    put_back(tmp_path / "etcd-3", cluster.dir / "etcd-3")
    cluster.up()
    assert_holds(cluster, *"abc")


@pytest.mark.parametrize("running", ["all", "nodes"])
def test_up_in_a_copy_of_the_directory_leaves_the_original_alone(cluster, tmp_path, running):
    copy = LocalCluster(tmp_path / "copy")
    before = etcd_identities(cluster)
    copy_running(cluster.pid("etcd-1"), cluster.dir / "etcd-1", tmp_path / "old")
    write(cluster, "a")
    cluster.down()
    subprocess.run(["cp", "-a", "--sparse=always", cluster.dir, copy.dir], check=True)
    put_back(tmp_path / "old", copy.dir / "etcd-1")
    cluster.up()
    write(cluster, "b")
    if running == "nodes":
        cluster.kill(*ETCD)
    try:
        refused = upwell("up", "--dir", copy.dir, check=False)
        assert "If this directory is a copy" in refused.stderr
        assert copy.processes() == []
    finally:
        copy.destroy()
    cluster.up()
    assert etcd_identities(cluster) == before
    assert_holds(cluster, "a", "b")


def test_a_copy_of_the_directory_does_not_take_the_originals_archive(make_cluster, tmp_path):
    cluster, copy = make_cluster(archive=tmp_path / "archive"), LocalCluster(tmp_path / "copy")
    write(cluster, "a")
    cluster.down()
    subprocess.run(["cp", "-a", "--sparse=always", cluster.dir, copy.dir], check=True)
    try:
        for words in (["up"], ["add-node"], ["recover", "--discard-etcd"]):
            assert "same archive" in upwell(*words, "--dir", copy.dir, check=False).stderr
        cluster.destroy()
        (cluster.dir / "upwell.toml").unlink()
        copy.up()
        assert_holds(copy, "a")
    finally:
        copy.destroy()


def test_two_sound_members_start_although_the_longest_log_has_a_damaged_database(site):
    site.stop("etcd", 2)
    site.stop("etcd", 3)
    stop_all(site)
    (site.root / "etcd-1/member/snap/db").write_bytes(b"rubbish" * 10000)
    start_all(site, "etcd")
    start_all(site, "node")
    assert site.run("reader", "status", "--wait=2min").returncode == 0
    assert site.connect("reader")["a"][0] == 1


def test_a_member_from_before_a_recovery_does_not_lead_after_a_power_cut(site):
    for machine in MACHINES:  # Each restart begins a later term.
        site.stop("etcd", machine)
        site.start("etcd", machine)
        site.await_etcd(machine)
    assert site.run("reader", "status", "--wait=2min").returncode == 0
    site.stop("etcd", 1)  # So the third has all that a node has read, and can be recovered from.
    site.connect("writer")["a"][0] = 1
    stop_all(site)
    for machine in (1, 2):
        shutil.rmtree(site.root / f"etcd-{machine}")
        upwell(*site.command("etcd", machine), "--found")
        site.start("etcd", machine)
    config = site.root / "etc/upwell.toml"
    upwell("recover", "--config", config, "--from-etcd", site.root / "etcd-3")
    start_all(site, "node")
    wait_until(lambda: site.run("admin", "flush").returncode == 0)
    site.connect("writer")["a"][0] = 2
    stop_all(site)
    start_all(site, "etcd")
    start_all(site, "node")
    assert site.run("reader", "status", "--wait=2min").returncode == 0
    assert site.connect("reader")["a"][0] == 2


def test_two_of_five_members_come_back_with_empty_disks_at_once(tmp_path):
    site = Deployment(tmp_path, members=range(1, 6))

    def is_whole():
        for machine in (4, 5):
            if site.running["etcd", machine].poll() is not None:
                site.start("etcd", machine)  # As its unit does.
        return site.run("reader", "status", "--check").returncode == 0

    try:
        site.found()
        for machine in (4, 5):
            site.stop("etcd", machine)
            shutil.rmtree(tmp_path / f"etcd-{machine}")
        for machine in (4, 5):
            site.start("etcd", machine)
        wait_until(is_whole, 120)
    finally:
        site.scrap()
