"""Fixtures for a module that has a cluster of its own, with `upwell serve` in front."""

import pytest
from served import serving

import upwell


@pytest.fixture(scope="module")
def _running(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    with (
        upwell.local_cluster(2, directory=directory, memory="256MiB", disk="1GiB") as cluster,
        serving(cluster.address, directory / "credentials/reader") as server,
    ):
        yield cluster, server, directory / "credentials/reader"


@pytest.fixture
def store(_running):
    return _running[0]


@pytest.fixture
def server(_running):
    return _running[1]
