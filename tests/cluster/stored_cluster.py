"""Makes, and unpacks, the stopped clusters in tests/stored, which later releases must still open.

    .venv/bin/python tests/cluster/stored_cluster.py tests/stored/VERSION.tar.xz

Add one whenever a stored format changes, and leave the older ones as they are. Each holds the
nodes' directories, the archive, and etcd's keys with their values, and no credentials.
"""

import base64
import json
import shutil
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path

import numpy as np
from harness import BINARY, LocalCluster, free_ports, wait_until

NODES = ["node-1", "node-2", "node-3"]
SETTINGS = {"nodes": len(NODES), "shards": 6, "memory": "32MiB", "disk": "32MiB"}
CODECS = ["zstd", "lz4", "none"]
SHAPE, CHUNKS = (8, 30, 40), (1, 16, 32)
ATTRIBUTES = {"title": "Mer d'Iroise, été", "members": [1, 2, 3]}
DROPPED = range(2)
# From 0.3.0 on, the journals also hold these cells, which are compressed there.
COAST = np.tri(128, 256, dtype="f4").cumsum(axis=1)
# From 0.4.0 on, there is also a run with a window and a restart. Its cells keep this many bits,
# which is all that they have, so their blocks hold differences.
KEEP_BITS = 12
ESCAPED_BYTE = r"\x{:02x}"
PUTS_AT_ONCE = 100  # etcd takes 128 in a transaction.


def cells_at(stage):
    """At "snapshot", at "flush", or at the "crash". Step 6 is written as fill, and 7 never."""
    cells = np.full(SHAPE, -1, dtype="int32")
    cells[:6] = np.arange(cells[:6].size).reshape(cells[:6].shape) * 7919 % 1000
    if stage != "snapshot":
        cells[2:4, 10:20, 5:35] += 1000
    if stage == "crash":
        cells[3:5, 14:18, 30:34] += 2000
    return cells


def step_at(hour):
    return {"time": hour, "sst": COAST + hour}


def write_run(connection):
    """Step 0 leaves the window, 2 is passed over by the restart, and 4 stays withdrawn."""
    run = connection.create_group("run")
    run.create_array("time", 0, "i8", dims="time", attrs={"units": "hours since 2027-01-07"})
    dims, chunks = ("time", "y", "x"), (1, 64, 128)
    run.create_array("sst", (0, *COAST.shape), "f4", chunks=chunks, dims=dims, keep_bits=KEEP_BITS)
    run.retain(4)
    for hour in range(0, 30, 6):
        run.append(step_at(hour))
    run.unpublish(2)
    run.append(step_at(18))


def write_archived_part(cluster, connection):
    write_run(connection)
    group = connection.create_group("sea", attrs=ATTRIBUTES)
    dims = ("time", "lat", "lon")
    arrays = [
        group.create_array(codec, SHAPE, "i4", chunks=CHUNKS, dims=dims, fill_value=-1, codec=codec)
        for codec in CODECS
    ]
    for array in arrays:
        array[:7] = cells_at("snapshot")[:7]
        array.publish(5)
    connection.flush()
    group.snapshot("before")
    for array in arrays:
        array[2:4, 10:20, 5:35] = cells_at("flush")[2:4, 10:20, 5:35]
    group.drop(time=slice(DROPPED.start, DROPPED.stop))

    def trimmed():
        # A flush that had nothing to do would make the next write start a checkpoint.
        arrays[0][5, 0, 0] = cells_at("flush")[5, 0, 0]
        connection.flush()
        return cluster.etcdctl("get", "upwell/v1/snapshot", "--keys-only")

    wait_until(trimmed)
    return arrays


def admin_flags(cluster):
    return ["--credentials", cluster.dir / "credentials/admin"]


def write_until_crash(cluster):
    admin = admin_flags(cluster)
    connection = cluster.connect(credentials=admin[1])
    arrays = write_archived_part(cluster, connection)
    for array in arrays:
        cluster.run("evict", "--tier=memory", *admin)
        cluster.run("warm", array.name, "--time=2:", "--tier=disk", *admin)
    time.sleep(5)  # The disk caches save their listings every two seconds.
    archived = set((cluster.dir / "archive/shards").rglob("*"))
    for array in arrays:
        array[3:5, 14:18, 30:34] = cells_at("crash")[3:5, 14:18, 30:34]
    connection.create_array("coast", COAST.shape, "f4", chunks=(64, 128))[:] = COAST
    time.sleep(1)
    assert set((cluster.dir / "archive/shards").rglob("*")) <= archived, "not only in the journals"


def run_until_crash(cluster, write):
    # The log keeps the nodes' addresses, and whoever opens it calls them for a moment. So they
    # move first to loopback addresses that nothing else uses.
    cluster.kill(*NODES)
    port = free_ports(1)
    addresses = [f"127.85.87.{number}:{port}" for number in range(1, len(NODES) + 1)]
    cluster.address = ",".join(addresses)
    nodes = []
    try:
        for number, address in enumerate(addresses, 1):
            flags = [f"--id={number}", f"--dir=node-{number}", f"--listen={address}", "--http=off"]
            command = [BINARY, "node", "--config=upwell.toml", *flags]
            nodes.append(subprocess.Popen(command, cwd=cluster.dir))
        cluster.run("status", "--wait=1min", *admin_flags(cluster))
        write(cluster)
    finally:
        for node in nodes:
            node.kill()
            node.wait()


def anonymous(entry):
    entry.uid = entry.gid = entry.mtime = 0
    entry.uname = entry.gname = ""
    return entry


def make(path, write, others=()):
    """`write(cluster)` stores the data, and may leave `others` in the cluster's directory."""
    with tempfile.TemporaryDirectory(dir="/tmp") as directory:
        cluster = LocalCluster(directory)
        try:
            cluster.up(**SETTINGS, checkpoint_interval="1h", write_window="2s")
            run_until_crash(cluster, write)
            found = json.loads(cluster.etcdctl("get", "--prefix", "upwell/", "-w=json"))["kvs"]
        finally:
            cluster.down()
        keys = {base64.b64decode(one["key"]).decode(): one["value"] for one in found}
        (cluster.dir / "etcd.json").write_text(json.dumps(keys))
        with tarfile.open(path, "w:xz") as bundle:
            for name in [*NODES, "archive", "etcd.json", *others]:
                bundle.add(cluster.dir / name, name, filter=anonymous)


def unpack(path, cluster):
    """Replaces the data of a running cluster that was made with `SETTINGS`, and stops it."""
    cluster.kill(*NODES)
    for name in [*NODES, "archive"]:
        shutil.rmtree(cluster.dir / name)
    subprocess.run(["tar", "-xf", path, "--no-same-owner", "-C", cluster.dir], check=True)
    cluster.etcdctl("del", "--prefix", "upwell/")
    puts = [
        f'put {key} "{"".join(map(ESCAPED_BYTE.format, base64.b64decode(value)))}"\n'
        for key, value in json.loads((cluster.dir / "etcd.json").read_text()).items()
    ]
    for first in range(0, len(puts), PUTS_AT_ONCE):  # With no conditions, and nothing for "else".
        cluster.etcdctl(
            "txn", input=f"\n{''.join(puts[first : first + PUTS_AT_ONCE])}\n\n".encode()
        )
    cluster.down()


if __name__ == "__main__":
    make(Path(sys.argv[1]), write_until_crash)
