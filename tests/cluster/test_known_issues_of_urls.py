"""Asserts the right behaviour where one of the README's known issues breaks it."""

import subprocess
import sys

import pytest

import upwell

READ = """
import sys, upwell, xarray as xr
try:
    print(xr.open_dataarray(sys.argv[1]).item())
except upwell.Unavailable:
    print("unavailable")
"""


def read_elsewhere(url):
    return subprocess.check_output([sys.executable, "-c", READ, url], text=True).strip()


@pytest.mark.xfail(strict=True, raises=ConnectionError, reason="see the README's known issues")
def test_a_url_outlasts_the_node_that_was_named(make_cluster):
    cluster = make_cluster(nodes=3)
    store = upwell.connect(cluster.address.split(",")[0])
    store.create_array("a", 1, "i4", dims="x")[0] = 5
    cluster.kill("node-1")
    assert read_elsewhere(cluster.connect().url("a")) == "5"
    if (read := read_elsewhere(store.url("a"))) == "unavailable":
        raise ConnectionError
    assert read == "5"
