"""The commands that talk to a cluster, and what all commands have in common."""

import contextlib
import json
import os
import pty
import re
import subprocess

import numpy as np
import pytest
from harness import BINARY, ROOT, free_ports, upwell, wait_until

PROMISED = {"reads", "reads_ready", "requests", "sent_bytes", "disk_read_bytes"}
PROMISED |= {"archive_read_bytes", "prefetch_bytes", "prefetch_unused_bytes"}


def commands():
    listed = upwell("--help").stdout.split("Commands:\n")[1].split("\n\n")[0]
    return re.findall(r"^  (\S+)", listed, re.MULTILINE)


def fill_ocean(cluster):
    array = cluster.connect().create_array(
        "ocean", shape=(32, 128, 128), chunks=(1, 64, 64), dtype="f4", dims=("time", "lat", "lon")
    )
    array[:] = np.random.default_rng(0).random(array.shape, dtype="f4")
    cluster.run("flush")
    cluster.run("evict", "--tier", "disk")
    return array


def test_every_command_has_an_example_and_every_option_is_in_the_manual():
    manual = (ROOT / "docs/cli.md").read_text()
    assert len(commands()) > 10
    for command in commands():
        options, example = upwell(command, "--help").stdout.split("Example:")
        assert f"upwell {command}" in example
        assert f"upwell {command}" in manual
        for flag in re.findall(r"^  --([\w-]+)", options, re.MULTILINE):
            assert f"--{flag}" in manual or f"`{flag.replace('-', '_')}`" in manual


@pytest.mark.parametrize(
    "words",
    [
        [],
        ["frobnicate"],
        ["up"],
        ["import"],
        ["status"],
        ["status", "--cluster=no port"],
        ["ls", "--wat"],
    ],
)
def test_bad_usage_exits_with_2(words):
    refused = upwell(*words, check=False, env={})
    assert (refused.returncode, refused.stdout) == (2, "")
    assert refused.stderr


def test_an_unreachable_cluster_exits_with_1():
    address = f"127.0.0.1:{free_ports(1)}"
    refused = upwell("status", "--timeout=1s", check=False, env={"UPWELL_CLUSTER": address})
    assert refused.returncode == 1
    assert address in refused.stderr


def test_status_says_whether_the_data_is_safe(make_cluster):
    cluster = make_cluster(nodes=2)
    fill_ocean(cluster)[3]
    status = cluster.status()
    for node in status["nodes"]:
        assert node.keys() >= PROMISED | {"id", "address", "dir", "state"}
        assert node["pid"] == cluster.pid(f"node-{node['id']}")
        assert node["peak_resident_bytes_now"] >= node["resident_bytes_now"] > 0
        assert node["turn_ns"] > node["longest_turn_ns_now"] > 0
    for name in PROMISED:
        assert status["totals"][name] == sum(node[name] for node in status["nodes"])
    assert status["totals"]["archive_read_bytes"] > 0
    assert cluster.run("status", "--check").stdout.startswith("The data is safe")

    cluster.kill("node-2")
    said = cluster.run("status", "--check", check=False)
    assert said.returncode == 1
    assert said.stdout.startswith("AT RISK")
    assert re.search("Node 2 is (down|unreachable)", said.stdout)


def test_top_shows_rates_and_the_sweeps_being_followed(cluster):
    array = fill_ocean(cluster)

    def frames():
        for step in range(12):
            array[step, :64, :64]
        shown = cluster.run("top", "--count=2", "--interval=100ms").stdout
        return "Sweeps being followed" in shown and shown

    assert re.search(r"Figures over the last .*\n  Reads +\d+/s +Ready", wait_until(frames))


def test_arrays_are_listed_described_and_deleted(cluster):
    odd = 'runs/é <b>"$(x)"'
    connection = cluster.connect()
    array = connection.create_array(odd, shape=(10, 4), dtype="int16", dims=("time", "x"))
    array.attrs["note"] = "\x1b[2J"
    array.publish(3)
    connection.create_array("other", shape=(1,), dtype="bool")

    assert re.search(rf"{re.escape(odd)} +int16 +10x4 +80 B +0 B +3\n", cluster.run("ls").stdout)
    listed = json.loads(cluster.run("ls", "runs", "--json").stdout)
    assert [one["name"] for one in listed["arrays"]] == [odd]
    described = cluster.run("info", odd).stdout
    assert re.search(r"Ordered by +time\n", described)
    assert ":note" in described
    assert "\x1b" not in described
    assert json.loads(cluster.run("info", odd, "--json").stdout)["shape"] == [10, 4]

    assert "--recursive" in cluster.run("delete", "runs", check=False).stderr
    cluster.run("delete", "runs", "--recursive")
    cluster.run("delete", "other")
    connection.create_array(".staging/a", shape=(1,), dtype="bool")
    assert json.loads(cluster.run("ls", "--json").stdout) == {"arrays": [], "groups": []}
    assert ".staging/a" in cluster.run("ls", "--all").stdout
    assert ".staging/a" in cluster.run("ls", ".staging").stdout
    for command in ("info", "delete"):
        missing = cluster.run(command, "other", check=False)
        assert missing.returncode == 1
        assert "other" in missing.stderr


def test_a_snapshot_lasts_until_it_is_released(cluster):
    cluster.connect().create_array("a", shape=(4,), dtype="int8")
    cluster.run("snapshots", "--take", "monday", "--of", "a")
    (kept,) = json.loads(cluster.run("snapshots", "--json").stdout)
    assert (kept["name"], kept["lasting"]) == ("monday", True)
    assert cluster.run("snapshots", "--take", "monday", check=False).returncode == 1
    assert json.loads(cluster.run("snapshots", "--release", "monday", "--json").stdout) == []


def test_warm_puts_just_the_chosen_chunks_in_the_chosen_tier(make_cluster):
    cluster = make_cluster(prefetch="off")
    fill_ocean(cluster)
    array = cluster.connect(read_ahead=0)["ocean"]  # So that only `warm` moves chunks.

    def tier_of(*index):
        before = cluster.status()["totals"]
        array[index]
        after = cluster.status()["totals"]
        return [one for one in ("ready", "disk") if after[f"reads_{one}"] > before[f"reads_{one}"]]

    assert "16 chunks" in cluster.run("warm", "ocean", "--time=4:8", "--tier=disk").stdout
    cluster.run("warm", "ocean", "--time=30:", "--tier=memory", "--region=lat=:64")
    assert tier_of(7, 0, 0) == ["disk"]
    assert tier_of(8, 0, 0) == []
    assert tier_of(31, 63, 100) == ["ready"]
    assert tier_of(31, 64, 100) == []

    for flag in ("--time=5:99", "--time=7:7", "--region=height=1", "--tier=tape"):
        refused = cluster.run("warm", "ocean", "--time=:", "--tier=disk", flag, check=False)
        assert refused.returncode == 2
        assert flag.split("=")[0] in refused.stderr
    cluster.connect().create_array("huge", shape=(10**6, 10**6), dtype="f4")
    assert "fewer" in cluster.run("warm", "huge", "--time=:", "--tier=disk", check=False).stderr


def test_progress_shows_only_on_a_terminal(cluster):
    fill_ocean(cluster)
    assert cluster.run("flush").stderr == ""
    ours, theirs = pty.openpty()
    with subprocess.Popen([BINARY, "flush", "--cluster", cluster.address], stderr=theirs):
        os.close(theirs)
        shown = b""
        with contextlib.suppress(OSError):  # How a terminal ends.
            while more := os.read(ours, 4096):
                shown += more
    os.close(ours)
    assert b"archiving" in shown


def write_workload(path):
    array = {"dims": ["time", "x"], "shape": [16, 64], "chunks": [1, 32], "dtype": "float32"}
    shape = {"nodes": 4, "memory_mib": 16, "disk_mib": 64}
    header = {
        "name": "sweep",
        "array": array | {"order": "time", "partition": ["x"]},
        "cluster": shape | {"archive_mib_s": 100, "archive_latency_ms": 1},
        "preloaded_steps": 16,
        "start_tier": "archive",
        "warmup_ms": 0,
    }
    reads = [{"read": [[step, step + 1], [0, 64]], "think_ms": 1} for step in range(16)]
    client = {"client": "job", "kind": "sweep", "start_ms": 0, "ops": reads}
    path.write_text(f"{json.dumps(header)}\n{json.dumps(client)}\n")
    return path


def test_bench_overrides_the_workloads_cluster_and_leaves_nothing_behind(tmp_path):
    workload = write_workload(tmp_path / "sweep.jsonl")
    flags = ["--json", "--nodes=2", "--memory=32MiB"]
    said = upwell("bench", workload, *flags, "--dir", tmp_path).stdout
    assert "2 nodes of 32 MiB" in said
    assert json.loads(said.splitlines()[-1])["wrong_reads"] == 0
    assert list(tmp_path.iterdir()) == [workload]
    assert json.loads(upwell("simulate", workload, *flags).stdout.splitlines()[-1])


def test_bench_describes_a_running_cluster_as_it_is_and_replaces_nothing(cluster, tmp_path):
    workload = write_workload(tmp_path / "sweep.jsonl")
    assert "3 nodes of 128 MiB" in cluster.run("bench", workload).stdout
    assert "--replace" in cluster.run("bench", workload, check=False).stderr
    assert (
        cluster.run("bench", workload, "--replace", "--prefetch=off", check=False).returncode == 2
    )
