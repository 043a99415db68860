"""An address of `upwell serve` gives one version of each cell, and outlasts what changes none."""

import contextlib
import random

import numpy as np
import pytest
import xarray as xr
from test_open_clients import _running, server, store  # noqa: F401

import upwell
from upwell._serving import dap, views, zarr_store
from upwell._serving.addresses import Address

# ruff: noqa: F811
WIDTH = 4


def cells_at(server, prefix, protocol, name, step, half):
    """Half a step of the variable `v`, or None if it is refused."""
    if protocol == "dap":
        key = f"/dap/{name}.dods?v[{step}][{2 * half}:{2 * half + 1}]"
        status, body = server.get(prefix + key)
        cells = np.frombuffer(body[-8:], ">i4")
    else:
        status, body = server.get(f"{prefix}/zarr/{name}/v/c/{step}/{half}")
        cells = np.frombuffer(body[:8], "<i4")
    assert status in (200, 400, 410), body
    return cells.tolist() if status == 200 else None


@pytest.fixture
def closing():
    with contextlib.ExitStack() as stack:
        yield stack


def new_run(store, name, length):
    run = store.create_group(name)
    run.create_array("time", length, "i4", dims="time")
    run.create_array("v", (length, WIDTH), "i4", dims=("time", "x"), chunks=(1, 2))
    return run


@pytest.mark.parametrize("seed", range(12))
def test_no_address_ever_gives_two_values_of_a_cell(server, store, name, seed):
    rng, run = random.Random(seed), new_run(store, name, seed % 3)
    if seed % 4 == 3:  # It is then a late variable.
        run.delete("v")
        run.create_array("other", (seed % 3, WIDTH), "i4", dims=("time", "x"))
        run.append({"time": 0, "other": [0] * WIDTH})
        run.create_array("v", (seed % 3 + 1, WIDTH), "i4", dims=("time", "x"), chunks=(1, 2))
    array, given = run["v"], {}
    prefixes = {"", "/published", "/exactly/0", "/at/99999999999"}

    def append(value):
        values = {"time": 100 * value, "v": [value] * WIDTH}
        run.append(values | ({"other": [0] * WIDTH} if "other" in run else {}))

    for value in range(1, 13):
        step, half = rng.randrange(max(array.shape[0], 1)), rng.randrange(2)
        move = rng.choice(["append", "half", "step", "grow", "publish", "publish", "unpublish"])
        if move == "append" or not array.shape[0]:
            append(value)
        elif move in ("half", "step"):
            array[step, np.s_[2 * half : 2 * half + 2] if move == "half" else np.s_[:]] = value
        elif move == "grow":
            run.resize(time={"time": [100 * value]})
        else:
            getattr(run, move)(step)
        now = {
            server.current(f"{view}/zarr/{name}").removesuffix(f"/zarr/{name}")
            for view in ("", "/published")
        }
        prefixes |= now
        for prefix in sorted(prefixes):
            for at in {step, array.shape[0] - 1, 0}:
                protocol = rng.choice(["zarr", "dap"])
                if (cells := cells_at(server, prefix, protocol, name, at, half)) is not None:
                    assert given.setdefault((prefix, at, half), cells) == cells, (prefix, move)
                elif prefix in now:
                    status, _ = server.get(f"{prefix}/zarr/{name}/v/c/{at}/{half}")
                    assert status == 400  # The present address refuses only what it does not show.
    assert given


@pytest.mark.parametrize("protocol", ["zarr", "dap"])
def test_fill_is_shown_only_where_the_first_write_ends_the_address(server, store, name, protocol):
    array = new_run(store, name, 2)["v"]
    array[0] = 1
    exact = server.current(f"/{protocol}/{name}").removesuffix(f"/{protocol}/{name}")
    assert cells_at(server, "", protocol, name, 1, 0) is None
    assert cells_at(server, exact, protocol, name, 1, 0) == [0, 0]
    array[1] = 2
    assert cells_at(server, exact, protocol, name, 1, 1) is None
    assert [cells_at(server, "", protocol, name, step, 0) for step in (0, 1)] == [[1, 1], [2, 2]]


@pytest.mark.parametrize("tile", [(1, 1), (1, 6), (40, 1), (7, 4)])
def test_cells_that_were_written_once_in_any_order_have_the_plain_address(
    server, store, name, tile
):
    cells = np.arange(240).reshape(40, 6)
    array = store.create_array(name, cells.shape, "i4")
    corners = [(y, x) for y in range(0, 40, tile[0]) for x in range(0, 6, tile[1])]
    for y, x in random.Random(0).sample(corners, len(corners)):
        box = np.s_[y : y + tile[0], x : x + tile[1]]
        array[box] = cells[box]
    assert server.current(f"/zarr/{name}") == f"/zarr/{name}"
    np.testing.assert_array_equal(server.zarr(f"/zarr/{name}")[...], cells)


def append_whole(run, step):
    run.append({"time": step, "v": [step] * WIDTH})


def fill_in_and_correct(run, step):
    if step == run["v"].shape[0]:
        run.resize(time={"time": [step]})
    else:
        run["time"][step] = step
    run["v"][step] = -1
    run["v"][step, :2] = run["v"][step, 2:] = step
    run.publish(step)


def write_under_stored_times(run, step):
    if step == 0:
        run["time"][:] = range(6)
    run["v"][step] = step
    run.publish(step)


@pytest.mark.parametrize(
    ("model", "length"),
    [
        (append_whole, 0),
        (fill_in_and_correct, 0),
        (fill_in_and_correct, 6),
        (write_under_stored_times, 6),
    ],
)
def test_a_reader_of_published_steps_outlasts_later_steps(
    server, store, name, model, length, closing
):
    run, opened = new_run(store, name, length), []
    for step in range(6):
        model(run, step)
        opened.append(xr.open_zarr(server.store(f"/published/zarr/{name}"), zarr_format=3))
        opened.append(closing.enter_context(server.netcdf(f"/published/dap/{name}#noprefetch")))
    for number, data in enumerate(opened):
        assert np.asarray(data["v"][:, 3]).tolist() == [*range(number // 2 + 1)]
    run["v"][5, 0] = 9
    for data in opened[-2:]:
        with pytest.raises(Exception, match=r"410|NetCDF"):
            np.asarray(data["v"][0])


def test_an_address_from_after_a_restart_outlasts_its_steps(server, store, name):
    run = new_run(store, name, 0)
    for step in range(4):
        append_whole(run, step)
    run.unpublish(1)
    assert cells_at(server, "/published", "zarr", name, 0, 0) == [0, 0]
    prefix = server.current(f"/published/zarr/{name}").removesuffix(f"/zarr/{name}")
    for step in range(1, 5):
        run.append({"time": step, "v": [10 + step] * WIDTH})
        assert cells_at(server, prefix, "zarr", name, step, 0) == [10 + step] * 2
        assert cells_at(server, "/published", "zarr", name, step, 0) is None


@pytest.mark.parametrize("key", ["/zarr/{}/v/c/0/0", "/published/zarr/{}/v/c/0/0", "/dap/{}.dods"])
def test_a_write_during_a_request_fails_it(store, name, monkeypatch, key):
    def overtaken(*arguments):
        run["v"][0] = 7
        return shared_handle(*arguments)

    append_whole(run := new_run(store, name, 0), 0)
    protocol = dap if "dap" in key else zarr_store
    shared_handle = protocol.shared_handle
    monkeypatch.setattr(protocol, "shared_handle", overtaken)
    with pytest.raises(upwell.Dropped, match="two versions"):
        protocol.answer(views.Query(store._session, Address.parse(key.format(name)), "v", ""))


def test_an_address_of_a_version_to_come_is_refused(server, store, name):
    append_whole(new_run(store, name, 0), 0)
    for key in (f"/zarr/{name}/v/c/0/0", f"/dap/{name}.dods?v", f"/gdal/{name}.json"):
        assert server.get(key)[0] == 200
        assert server.get(f"/at/{2**62}{key}")[0] == 400


@pytest.mark.parametrize("key", ["valid_max", "missing_value"])
def test_an_attribute_that_masks_a_packed_cell_ends_the_address(server, store, name, key):
    array = store.create_array(name, 2, "i2", attrs={"scale_factor": 0.5})
    array.attrs["valid_min"] = np.int16(0)
    array[:] = [2, 4]
    opened = server.zarr(f"/zarr/{name}")
    assert opened[:].tolist() == [1, 2]
    array.attrs[key] = np.int16(3 if key == "valid_max" else 4)
    with pytest.raises(Exception, match="410"):
        opened[:]
    np.testing.assert_array_equal(server.zarr(server.current(f"/zarr/{name}"))[:], [1, np.nan])
