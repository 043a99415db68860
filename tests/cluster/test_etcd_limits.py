"""An etcd that refuses what a cluster sends it."""

import os
import shutil

import pytest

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
