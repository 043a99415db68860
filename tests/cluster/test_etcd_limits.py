"""An etcd that refuses what a cluster sends it."""

import contextlib
import os
import shutil
import subprocess

import pytest
from harness import wait_until

import upwell as package


@pytest.fixture
def limited_cluster(make_cluster, tmp_path, monkeypatch):
    """Starts a cluster whose members of etcd get one more flag."""

    def make(flag):
        program = tmp_path / "bin/etcd"
        program.parent.mkdir()
        program.write_text(f"#!/bin/sh\nexec '{shutil.which('etcd')}' \"$@\" {flag}\n")
        program.chmod(0o755)
        monkeypatch.setenv("PATH", f"{program.parent}:{os.environ['PATH']}")
        return make_cluster()

    return make


def test_an_edit_that_etcd_will_not_take_is_refused_and_stops_no_other(limited_cluster):
    cluster = limited_cluster("--max-request-bytes=262144")
    array = cluster.connect().create_array("a", shape=(4,), dtype="int8")
    with pytest.raises(package.Error, match="max-request-bytes"):
        array.attrs["history"] = "x" * 400_000
    array[:] = 1
    assert "history" not in cluster.connect()["a"].attrs


def test_a_full_etcd_is_named_by_status_and_to_writers(limited_cluster):
    cluster = limited_cluster("--quota-backend-bytes=4000000")
    array = cluster.connect().create_array("a", shape=(4,), dtype="int8")
    with contextlib.suppress(subprocess.CalledProcessError):
        while True:  # As another user of a shared etcd would.
            cluster.etcdctl("put", "other", input=b"x" * 1_000_000)
    wait_until(lambda: "etcd is full" in cluster.run("status").stdout)
    assert cluster.run("status", "--check", check=False).returncode != 0

    def is_told():
        with pytest.raises(package.Error) as refusal:
            cluster.connect(timeout=2)["a"][:] = 1
        return "etcd is full" in str(refusal.value)

    wait_until(is_told)
    assert array[0] == 0
