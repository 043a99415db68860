"""One member of etcd has a flipped bit, or cannot run for a reason that is not its data."""

import contextlib
import http.client
import json
import os
import re
import shutil
import signal
import socket
import ssl
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from etcd_steps import around_each_call
from harness import give_etcd_a_flag, upwell, wait_until
from test_deployment import MACHINES
from test_etcd_restarts import site, start_all, stop_all  # noqa: F401
from test_up import ETCD, assert_holds, etcd_identities, write

# Each ends with the byte that flips. The head is stored with its version, and a tag for its value.
IN_A_BATCH = rb"marker-kelvin"
IN_THE_HEAD = rb"(?s)upwell/v1/head.{6,12}\*\x14\d{20}"
# How far the member has applied Raft's log. Raised, it makes the member skip all that follows.
IN_THE_APPLIED_INDEX = rb"consistent_index\0{4}"

A_PANIC = (
    """{"level":"panic","msg":"failed to create WAL","error":"no space left on device"}
panic: failed to create WAL

goroutine 1 [running]:
"""
    + 6 * "main.main()\n\tmain.go:28 +0x17\n"
)


def database(directory):
    return directory / "member/snap/db"


def flip(directory, pattern):
    """In place, where a running member sees it too."""
    with open(database(directory), "r+b") as file:
        stored = file.read()
        places = [found.end() - 1 for found in re.finditer(pattern, stored)]
        assert places
        for place in places:
            os.pwrite(file.fileno(), bytes([stored[place] ^ 1]), place)


def flip_running(cluster, name, pattern):
    cluster.signal(name, signal.SIGSTOP)  # Or it might move a page in between.
    flip(cluster.dir / name, pattern)
    cluster.signal(name, signal.SIGCONT)


def address_of(cluster, name):
    plan = json.loads((cluster.dir / "cluster.json").read_text())
    return f"127.0.0.1:{plan['etcd'][ETCD.index(name)]['client_port']}"


def settle_at(address, etc):
    """Has the member commit to its database all that etcd has acknowledged.

    Finding bytes in that file is not enough. Their page counts only once a sync has ended, and a
    member that is killed before that takes them from Raft's log again, where they are sound.
    """
    secrets = etc / "credentials/etcd"
    command = ["etcdctl", f"--endpoints=https://{address}", f"--cacert={secrets}/ca.pem"]
    command += [f"--cert={secrets}/cert.pem", f"--key={secrets}/key.pem"]
    wait_until(lambda: subprocess.run([*command, "del", "nothing"]).returncode == 0)
    subprocess.run([*command, "snapshot", "save", etc / "settled.db"], check=True)


def settle(cluster, name):
    settle_at(address_of(cluster, name), cluster.dir)


def settle_machine(site, machine):  # noqa: F811
    settle_at(f"{site.host(machine)}:{site.port + 2 * machine - 1}", site.root / "etc")


def flip_running_batch(cluster, name):
    """A commit that is under way may store a sound copy of the page after the flip."""
    settle(cluster, name)
    while True:
        flip_running(cluster, name, IN_A_BATCH)
        settle(cluster, name)
        if IN_A_BATCH not in database(cluster.dir / name).read_bytes():
            return


def mark(client):
    client.create_array("marked", (1,), "int8", attrs={"units": "marker-kelvin"})


def assert_marked(client):
    assert client["marked"].attrs["units"] == "marker-kelvin"


def set_aside(root):
    return sorted(path.parent.name for path in root.glob("etcd-*/aside-*"))


def await_flush(cluster):
    wait_until(lambda: cluster.run("flush", check=False).returncode == 0)


@pytest.mark.parametrize("damaged", ETCD)
def test_up_replaces_the_member_that_is_outvoted(cluster, damaged):
    write(cluster, "a")
    mark(cluster.connect())
    settle(cluster, damaged)
    cluster.down()
    flip(cluster.dir / damaged, IN_A_BATCH)
    cluster.up()
    assert damaged in set_aside(cluster.dir)
    cluster.kill(ETCD[ETCD.index(damaged) - 1])
    await_flush(cluster)
    assert_marked(cluster.connect())
    assert_holds(cluster, "a")


def test_up_replaces_a_member_that_skips_entries(cluster):
    write(cluster, "a")
    settle(cluster, "etcd-1")
    cluster.kill(*cluster.processes())
    flip(cluster.dir / "etcd-1", IN_THE_APPLIED_INDEX)
    cluster.up()
    assert set_aside(cluster.dir) == ["etcd-1"]
    cluster.kill("etcd-2")
    await_flush(cluster)
    assert_holds(cluster, "a")


def test_a_restart_replaces_a_member_that_skips_entries(site):  # noqa: F811
    settle_machine(site, 2)
    site.stop("etcd", 2)
    flip(site.root / "etcd-2", IN_THE_APPLIED_INDEX)
    site.start("etcd", 2)
    site.await_etcd(2)
    assert set_aside(site.root) == ["etcd-2"]
    assert site.run("reader", "status", "--wait=2min").returncode == 0


def test_up_mends_a_damaged_snapshot(make_cluster):
    cluster = make_cluster(write_window="5s", checkpoint_interval="1s")
    mark(cluster.connect())

    def is_in_a_snapshot():
        cluster.connect().create_group(f"group-{os.urandom(4).hex()}")
        return IN_A_BATCH in cluster.etcdctl("get", "--prefix", "upwell/v1/part/")

    wait_until(is_in_a_snapshot, 150)
    write(cluster, "a")
    cluster.run("flush")
    cluster.kill("node-1", "node-2", "node-3")  # Or one more trim would replace the snapshot.
    settle(cluster, "etcd-1")
    cluster.down()
    flip(cluster.dir / "etcd-1", IN_A_BATCH)
    cluster.up()
    assert "etcd-1" in set_aside(cluster.dir)
    assert_marked(cluster.connect())
    assert_holds(cluster, "a")


def replaced_since(before, cluster):
    after = etcd_identities(cluster)
    return [name for name in ETCD if after[name] != before[name]]


def test_a_restart_beside_a_damaged_member_blames_only_that_one(cluster):
    mark(cluster.connect())
    before = etcd_identities(cluster)
    cluster.kill("etcd-1")
    flip_running_batch(cluster, "etcd-2")
    cluster.up()
    assert replaced_since(before, cluster) == ["etcd-2"]
    cluster.down()
    cluster.up()
    assert_marked(cluster.connect())


def add_entries(cluster, hundreds):
    """To Raft's log, and many at once, since one sync for each could take minutes."""
    secrets = cluster.dir / "credentials/etcd"
    trust = ssl.create_default_context(cafile=secrets / "ca.pem")
    trust.load_cert_chain(secrets / "cert.pem", secrets / "key.pem")

    def add_hundred(_):
        member = http.client.HTTPSConnection(address_of(cluster, "etcd-1"), context=trust)
        with contextlib.closing(member):
            added = 0
            while added < 100:
                member.request("POST", "/v3/kv/deleterange", '{"key": "AA=="}')
                added += "header" in json.load(member.getresponse())

    with ThreadPoolExecutor(hundreds) as pool:
        list(pool.map(add_hundred, range(hundreds)))


def test_a_damaged_leader_does_not_send_its_database_to_a_new_member(
    make_cluster, tmp_path, monkeypatch
):
    give_etcd_a_flag("--snapshot-count=100", tmp_path, monkeypatch)
    cluster = make_cluster(write_window="1h")  # The log is not trimmed.
    mark(cluster.connect())
    add_entries(cluster, hundreds=55)  # A leader keeps 5,000 for those that lag.
    before = etcd_identities(cluster)
    cluster.kill("etcd-3")
    shutil.rmtree(cluster.dir / "etcd-3")
    await_flush(cluster)
    second = f"https://{address_of(cluster, 'etcd-2')}"
    cluster.etcdctl("--endpoints", second, "move-leader", f"{before['etcd-1']:x}")
    flip_running_batch(cluster, "etcd-1")
    cluster.up()
    assert replaced_since(before, cluster) == ["etcd-1", "etcd-3"]
    cluster.down()
    cluster.up()
    assert_marked(cluster.connect())


def test_up_mends_two_members_with_different_damage_from_the_third(cluster):
    mark(cluster.connect())
    cluster.connect().create_group("marker-pascal")
    write(cluster, "a")
    before = etcd_identities(cluster)
    for name in ETCD:
        settle(cluster, name)
    cluster.kill(*cluster.processes())
    flip(cluster.dir / "etcd-1", IN_A_BATCH)
    flip(cluster.dir / "etcd-2", b"marker-pascal")
    cluster.up()
    assert replaced_since(before, cluster) == ["etcd-1", "etcd-2"]
    assert_marked(cluster.connect())
    assert "marker-pascal" in cluster.connect()


def test_up_keeps_the_one_sound_member_against_two_with_the_same_damage(cluster):
    mark(cluster.connect())
    write(cluster, "a")
    before = etcd_identities(cluster)
    for name in ETCD:
        settle(cluster, name)
    cluster.kill(*cluster.processes())
    for name in ETCD[1:]:
        flip(cluster.dir / name, IN_A_BATCH)
    cluster.up()
    assert replaced_since(before, cluster) == ["etcd-2", "etcd-3"]
    assert_marked(cluster.connect())


def test_a_damaged_leader_hands_over_while_a_member_is_away(site):  # noqa: F811
    mark(site.connect("writer"))
    leader = site.leader()
    site.stop("etcd", leader % 3 + 1)
    process, folder = site.running["etcd", leader], site.root / f"etcd-{leader}"
    settle_machine(site, leader)
    while IN_A_BATCH in database(folder).read_bytes():
        process.send_signal(signal.SIGSTOP)
        flip(folder, IN_A_BATCH)
        process.send_signal(signal.SIGCONT)
        settle_machine(site, leader)
    wait_until(lambda: site.leader() != leader)


def test_nodes_start_beside_a_damaged_member_on_any_machine(site):  # noqa: F811
    mark(site.connect("writer"))
    for damaged in MACHINES:
        settle_machine(site, damaged)
        stop_all(site)
        flip(site.root / f"etcd-{damaged}", IN_A_BATCH)
        start_all(site, "etcd")
        start_all(site, "node")
        for machine in MACHINES:
            site.await_etcd(machine)
        wait_until(lambda: site.run("admin", "flush").returncode == 0)
        assert_marked(site.connect("reader"))
        site.stop("etcd", damaged)
        site.start("etcd", damaged)
        site.await_etcd(damaged)
        assert site.run("reader", "status", "--wait=2min").returncode == 0
        assert f"etcd-{damaged}" in set_aside(site.root)


@pytest.mark.parametrize("damaged", ["etcd-1", "etcd-2"])
def test_a_member_that_is_damaged_while_it_runs_is_named_and_stops_nothing(cluster, damaged):
    array = cluster.connect().create_array("a", shape=(1,), dtype="int32")
    told = f"{address_of(cluster, damaged)} has damaged data"
    settle(cluster, damaged)

    def damage():
        """It misses if the newest head is still in the member's buffer."""
        flip_running(cluster, damaged, IN_THE_HEAD)
        return told in cluster.run("status", check=False).stdout

    wait_until(damage)
    for value in range(20):
        array[0] = value
        assert cluster.connect()["a"][0] == value
    assert len(cluster.processes()) == 6
    cluster.up()
    assert damaged in set_aside(cluster.dir)
    wait_until(lambda: cluster.run("status", "--check", check=False).returncode == 0)


# Of the calls that match a pattern after the first hash, two in three fail, as if they had timed
# out while a node appended to the log. That ends after nine such calls.
BUSY = """
case "$1" in *"called etcd"*) exit 0;; *HashKV*) touch "$0.calls";; esac
case "$1" in {pattern})
  if [ -e "$0.calls" ]; then
    echo >> "$0.calls"
    calls=$(wc -l < "$0.calls")
    if [ $calls -lt 9 ] && [ $((calls % 3)) != 0 ]; then
      cd '{secrets}'
      urls=$(echo ${{1##* at }} | sed 's|[^,]*|https://&|g')
      etcdctl --cacert ca.pem --cert cert.pem --key key.pem --endpoints $urls put meanwhile - >&2
      exit 1
    fi
  fi;;
esac
"""


def up_while_busy(cluster, tmp_path, pattern):
    script = BUSY.format(pattern=pattern, secrets=cluster.dir / "credentials/etcd")
    upwell("up", "--dir", cluster.dir, env=os.environ | around_each_call(tmp_path / "bin", script))
    assert (tmp_path / "bin/step.calls").read_text()
    assert cluster.etcdctl("get", "meanwhile")


def test_a_hash_that_fails_blames_no_sound_member(cluster, tmp_path):
    before = etcd_identities(cluster)
    cluster.kill("etcd-1")
    up_while_busy(cluster, tmp_path, '*"HashKV of revision"*')
    assert replaced_since(before, cluster) == []


@pytest.mark.parametrize("call", ["DeleteRange", "HashKV"])
def test_a_call_that_fails_hides_no_damaged_member(cluster, tmp_path, call):
    mark(cluster.connect())
    before = etcd_identities(cluster)
    flip_running_batch(cluster, "etcd-2")
    up_while_busy(cluster, tmp_path, f"*{call}*")
    assert replaced_since(before, cluster) == ["etcd-2"]


@pytest.fixture
def fake_etcd(tmp_path):
    """An etcd that ends with these words as it starts, and otherwise is the real one."""

    def make(words):
        program = tmp_path / "bin/etcd"
        program.parent.mkdir(exist_ok=True)
        version = f"[ \"$1\" = --version ] && exec '{shutil.which('etcd')}' --version"
        program.write_text(f"#!/bin/sh\n{version}\necho '{words}'\nexit 1\n")
        program.chmod(0o755)
        return os.environ | {"PATH": f"{program.parent}:{os.environ['PATH']}"}

    return make


@pytest.mark.parametrize("stopped", [["etcd-1"], ETCD])
def test_an_etcd_that_cannot_run_here_costs_no_member(cluster, fake_etcd, stopped):
    write(cluster, "a")
    before = etcd_identities(cluster)
    cluster.kill(*stopped)
    for words, advice in [
        ("invalid downgrade; server version is lower than determined cluster version", "PATH"),
        (A_PANIC, "no fault of its data"),
    ]:
        refused = upwell("up", "--dir", cluster.dir, env=fake_etcd(words), check=False)
        assert advice in refused.stderr
        assert "recover" not in refused.stderr
    cluster.up()
    assert etcd_identities(cluster) == before
    assert_holds(cluster, "a")


def test_a_port_that_is_taken_costs_no_member(cluster):
    before = etcd_identities(cluster)
    cluster.kill("etcd-2")
    port = json.loads((cluster.dir / "cluster.json").read_text())["etcd"][1]["peer_port"]

    def take_port():  # A dying process lets go of its lock before its sockets.
        with contextlib.suppress(OSError):
            return socket.create_server(("127.0.0.1", port))

    with wait_until(take_port):
        assert "in use" in upwell("up", "--dir", cluster.dir, check=False).stderr
    cluster.up()
    assert etcd_identities(cluster) == before
