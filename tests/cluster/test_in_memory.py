"""A cluster on tmpfs works, and is never called safe."""

import tempfile

import pytest
from harness import LocalCluster, upwell

import upwell as package


@pytest.fixture
def in_memory():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        yield directory


def test_up_and_status_say_that_a_reboot_would_lose_the_archive(tmp_path, in_memory):
    cluster = LocalCluster(tmp_path / "cluster")
    try:
        said = upwell("up", "--dir", cluster.dir, "--archive", f"{in_memory}/archive")
        cluster.address = said.stdout.splitlines()[-1]
        assert "is in memory" in said.stderr
        assert cluster.run("status", "--check", check=False).returncode == 1
    finally:
        cluster.destroy()


def test_a_local_cluster_in_memory_works_but_is_not_safe(tmp_path, in_memory):
    with package.local_cluster(nodes=2, directory=in_memory, archive=tmp_path / "archive") as store:
        store.create_array("a", (4,), "int32")[:] = 7
        assert store["a"][:].tolist() == [7] * 4
        status = upwell("status", "--check", "--cluster", store.address, check=False)
        assert status.returncode == 1 and "AT RISK" in status.stdout
