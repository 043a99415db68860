"""At /latest, each opening gets the newest version, and is refused sooner than given another."""

import contextlib
import pickle
import random
import subprocess
import sys
from dataclasses import replace

import aiohttp
import numpy as np
import pytest
import requests
import xarray as xr
from forecasts import add_cycle, add_steps, day, new_forecast
from served import needs, serving, tool
from served_cluster import _running, server, store  # noqa: F401

import upwell
from upwell._serving.forecasts import MAX_KEPT

# ruff: noqa: F811
pytestmark = pytest.mark.filterwarnings("ignore:Numcodecs codecs are not in the Zarr")
WAYS = ["dap", "zarr2", "zarr3"]
REFUSALS = (RuntimeError, aiohttp.ClientResponseError)  # The first is netCDF's, or a checksum's.


@pytest.fixture(autouse=True)
def _no_retries(monkeypatch):
    """xarray would try a refused read again for a minute."""
    monkeypatch.setattr(
        xr.backends.netCDF4_, "robust_getitem", lambda array, key, catch: array[key]
    )


def analysis(days, value):
    """It is too large for netCDF's client to fetch at its opening."""
    cells = np.full((len(days), 5000), value, "f4")
    time = np.datetime64("2027-01-01", "ns") + np.array(days, "m8[D]")
    return xr.Dataset({"u": (("time", "x"), cells), "v": (("time", "x"), -cells)}, {"time": time})


def opened(server, way, name, prefix=""):
    if way == "dap":
        address = server.with_password(f"/latest{prefix}/dap/{name}#noprefetch")
        return xr.open_dataset(address, engine="netcdf4", cache=False)
    store = server.store(f"/latest{prefix}/zarr/{name}")
    return xr.open_dataset(store, engine="zarr", zarr_format=int(way[-1]), cache=False)


@pytest.fixture
def credentials(server, tmp_path_factory):
    tokens = tmp_path_factory.getbasetemp().glob("cluster*/credentials/reader/token")
    return next(token.parent for token in tokens if token.read_text().strip() == server.token)


@pytest.fixture
def assimilate(url):
    upwell.to_upwell(analysis([0, 1, 2], 1), url, append_dim="time", chunks={"time": 1})
    return lambda days, value: upwell.to_upwell(analysis(days, value), url, upsert="time")


@pytest.mark.parametrize("prefix", ["", "/published"])
@pytest.mark.parametrize("way", WAYS)
def test_an_opening_gets_the_newest_and_an_older_one_is_refused(
    server, name, assimilate, way, prefix
):
    with opened(server, way, name, prefix) as old:
        assert old.u[0, 0] == 1
        assimilate([1, 2], 2)
        with opened(server, way, name, prefix) as new:
            assert new.u[:, 0].values.tolist() == [1, 2, 2]
            with pytest.raises(REFUSALS):
                old.v[1].load()
            assimilate([3], 3)  # An append ends no opening.
            assert new.v[:, 0].values.tolist() == [-1, -2, -2]
    assert server.get(f"{prefix}/dap/{name}.dds")[0] == 410


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("seed", range(3))
def test_each_opening_reads_one_version(server, store, name, url, assimilate, way, seed):
    rng, values, openings = random.Random(seed), [1, 1, 1], []
    with contextlib.ExitStack() as stack:
        for value in range(2, 10):
            openings.append((stack.enter_context(opened(server, way, name)), [*values]))
            for dataset, then in openings:
                step, variable = rng.randrange(len(then)), rng.choice("uv")
                assert dataset.sizes["time"] == len(then)
                try:
                    assert abs(dataset[variable][step, 0]) == then[step]
                except REFUSALS:
                    assert dataset is not openings[-1][0]
            if rng.random() < 0.2:
                store.delete(name)
                values = [value] * rng.randint(1, 3)
                upwell.to_upwell(analysis(range(len(values)), value), url, append_dim="time")
            else:
                step = rng.randrange(len(values) + 1)
                assimilate([step], value)
                values[step : step + 1] = [value]


def test_a_zarr_opening_keeps_its_version_in_another_process(server, name, assimilate):
    sent = pickle.dumps(opened(server, "zarr2", name))
    script = "import pickle, sys; print(float(pickle.load(sys.stdin.buffer).u[1, 0]))"

    def read():
        return subprocess.run([sys.executable, "-c", script], input=sent, capture_output=True)

    assert read().stdout == b"1.0\n"
    assimilate([1], 2)
    assert b"checksum" in read().stderr


@pytest.mark.xfail(strict=True, reason="a known issue: the server sees a new client")
def test_xarray_keeps_its_version_of_opendap_when_it_opens_it_again(server, name, assimilate):
    with opened(server, "dap", name) as dataset:
        assert dataset.u[1, 0] == 1
    assimilate([1], 2)
    with contextlib.suppress(*REFUSALS), dataset:
        assert dataset.v[1, 0] == -1


def test_text_scalars_and_single_bytes_are_sealed(server, url, name):
    data = xr.Dataset({"text": ("x", ["å", "b"]), "one": np.int8(3), "level": 2.5})
    upwell.to_upwell(data, url)
    for way in WAYS[1:]:
        found = opened(server, way, name)
        assert (found.text.values.tolist(), found.one, found.level) == (["å", "b"], 3, 2.5)


def test_one_array_opens_by_itself(server, name, assimilate):
    old = server.zarr(f"/latest/zarr/{name}/u")
    assimilate([0], 2)
    assert server.zarr(f"/latest/zarr/{name}/u")[0, 0] == 2
    with pytest.raises(RuntimeError, match="checksum"):
        old[0, 0]


@pytest.mark.parametrize("prefix", ["", "/latest"])
def test_an_opening_amid_the_first_step_is_refused(server, store, name, prefix):
    run = store.create_group(name)
    run.create_array("time", 0, "f8", dims="time")
    run.create_array("u", (0, 4), "f4", dims=("time", "x"))
    with requests.Session() as client:
        client.headers.update(server.headers | {"User-Agent": "oc4.9.2"})

        def ask(*parts):
            address = f"{server.url}{prefix}/published/dap/{name}"
            return [client.get(f"{address}.{part}").status_code for part in parts]

        assert ask("dds", "das") == [200, 200]
        run.append({"time": 6, "u": np.ones(4)})
        assert ask("dds") == [410]
        assert set(ask("dds", "das", "dds", "dods?u")) <= {200, 203}


def test_cells_are_refused_without_a_cookie(server, name, assimilate):
    status, body = server.get(f"/latest/dap/{name}.dods?u[0][0]")
    assert (status, b"no cookie" in body) == (400, True)


@pytest.mark.parametrize("order", [("dds", "das"), ("das", "dds"), ("dds", "das", "dds")])
@pytest.mark.parametrize("change", ["cells", "units"])
def test_a_change_amid_an_opening_mixes_no_metadata(server, store, name, assimilate, order, change):
    with requests.Session() as client:
        client.headers.update(
            server.headers | {"User-Agent": "oc4.9.2"} if order[2:] else server.headers
        )

        def ask(*parts):
            return [client.get(f"{server.url}/latest/dap/{name}.{p}").status_code for p in parts]

        store[name]["u"].attrs["units"] = "degC"
        assert ask(order[0]) == [200]
        if change == "cells":
            assimilate([0], 2)
            assert set(ask(*order[1:])) == {200}
        else:
            store[name]["u"].attrs["units"] = "K"
            assert set(ask(*order[1:])) == {410}
            assert ask("dods?u[0][0]")[0] >= 400
        ask(*order)  # A jar that outlives an opening may cost the next one.
        assert set(ask(*order, "dods?u[0][0]")) <= {200, 203}


def test_a_window_opens_at_its_first_step(server, store, name, assimilate):
    assimilate([3], 4)
    store[name].drop(time=slice(0, 2))
    with opened(server, "dap", name, "/window") as window:
        assert window.u[:, 0].values.tolist() == [1, 4]


@pytest.mark.parametrize("view", ["best", "cube"])
@pytest.mark.parametrize("way", WAYS)
def test_a_view_is_the_newest_and_keeps_to_one_version(server, store, name, url, way, view):
    forecast = new_forecast(store, name, cycles=1)
    changes = [
        lambda: add_cycle(forecast, 1, steps=2),
        lambda: add_steps(forecast[f"{day(1)}/m0"], 1, 0, [2]),
        lambda: forecast[f"{day(0)}/m1/sst"].__setitem__(0, 7),
    ]
    for change in changes:
        then = xr.load_dataset(url, view=view).sst.values
        with opened(server, way, name, f"/{view}") as old:
            np.testing.assert_array_equal(old.sst, then)
            change()
            if way == "dap":
                np.testing.assert_array_equal(old.sst, then)
            else:
                with pytest.raises(RuntimeError, match="checksum"):
                    old.sst.load()
    with opened(server, way, name, f"/{view}") as new:
        np.testing.assert_array_equal(new.sst, xr.load_dataset(url, view=view).sst)


def test_a_jar_that_outlives_an_opening_gets_the_newest_view(server, store, name):
    forecast = new_forecast(store, name, cycles=1)
    with requests.Session() as client:
        client.headers.update(server.headers)
        for cycles in (1, 2, 3):
            dds, _ = (
                client.get(f"{server.url}/latest/cube/dap/{name}.{p}") for p in ("dds", "das")
            )
            assert f"[init = {cycles}]" in dds.text
            add_cycle(forecast, cycles)


def test_a_view_shows_a_dimension_that_has_grown(server, store, name):
    run = new_forecast(store, name, cycles=1, members=1)[f"{day(0)}/m0"]
    assert opened(server, "zarr2", name, "/best").sizes["x"] == 3
    run.resize(x=4)
    assert opened(server, "zarr2", name, "/best").sizes["x"] == 4


def test_the_public_gets_the_newest_view_and_ends_no_other_address(store, name, credentials):
    forecast = new_forecast(store, name, cycles=1, members=1)
    with serving(store.address, credentials, f"--public={name}") as server:
        public = replace(server, token="")
        lasting = public.current(f"/best/dap/{name}")
        for step in range(4, 6 + MAX_KEPT):
            add_steps(forecast[f"{day(0)}/m0"], 0, 0, [step])
            assert b"[time = %d]" % (step + 1) in public.get(f"/latest/best/dap/{name}.dds")[1]
        assert b"[time = 4]" in public.get(f"{lasting}.dds")[1]


def test_two_servers_seal_a_view_alike(server, store, name, credentials):
    new_forecast(store, name)
    key = f"/latest/best/zarr/{name}/sst/.zarray"
    first = server.get(key)
    store.create_group(f"{name}-other")
    with serving(store.address, credentials) as other:
        assert other.get(key) == first


@needs("cdo", "ncdump")
def test_cdo_and_ncdump_open_it_after_an_assimilation(server, name, assimilate):
    address = server.with_password(f"/latest/dap/{name}")
    for value in (2, 3):
        assimilate([0, 1, 2], value)
        means = tool("cdo", "-s", "output", "-fldmean", "-selname,u", address).stdout
        assert [*map(float, means.split())] == [value] * 3
        assert f"-{value}, -{value}" in tool("ncdump", "-v", "v", address).stdout
