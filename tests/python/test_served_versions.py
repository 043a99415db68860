"""An address of `upwell serve` gives one version of each cell, and outlasts what changes none."""

import contextlib
import random

import numpy as np
import pytest
import requests
import xarray as xr
from test_c_appends import append  # noqa: F401
from test_open_clients import _running, server, store  # noqa: F401

import upwell
from upwell import _native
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
    prefixes = {"", "/published", "/at/99999999999"}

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
def test_a_first_write_ends_the_address_only_if_it_has_given_fill(server, store, name, protocol):
    array = new_run(store, name, 3)["v"]
    for step in (0, 1):
        array[step] = step + 1
        assert server.zarr(f"/zarr/{name}")["v"].shape == (3, WIDTH)
        assert cells_at(server, "", protocol, name, step, 0) == [step + 1] * 2
    assert cells_at(server, "", protocol, name, 2, 0) == [0, 0]
    array[2] = 3
    status, body = server.get(f"/zarr/{name}/v/c/2/1")
    assert status == 410 and cells_at(server, "", protocol, name, 2, 1) is None
    named = body.decode().split()[-2]
    assert server.zarr(named)[:, 0].tolist() == [1, 2, 3]


def leave_out_the_land(run):
    run.resize(time={"time": [18]})
    run["v"][3, :2] = 3
    run.publish(3)


def declare_a_grid_mapping(run):
    run.create_array("crs", (), "i4", attrs={"grid_mapping_name": "latitude_longitude"})
    run["v"].attrs["grid_mapping"] = "crs"


def add_a_late_variable(run):
    run.create_array("diag", (3, WIDTH), "f4", dims=("time", "x"))
    run.append({"time": 18, "v": [3] * WIDTH, "diag": [1] * WIDTH})


def correct_before_anybody_reads(run):
    run["v"][1] = 7


@pytest.mark.parametrize("view", ["", "/published"])
@pytest.mark.parametrize(
    "change",
    [leave_out_the_land, declare_a_grid_mapping, add_a_late_variable, correct_before_anybody_reads],
)
def test_data_at_rest_has_its_plain_address(server, store, name, change, view):
    run = new_run(store, name, 0)
    for step in range(3):
        append_whole(run, step)
    change(run)
    for step in (30, 36):
        expected = xr.load_dataset(run)
        served = xr.open_zarr(server.store(f"{view}/zarr/{name}"), zarr_format=3)
        xr.testing.assert_equal(served.load(), expected)
        served = xr.load_dataset(server.with_password(f"{view and '/window'}/dap/{name}"))
        xr.testing.assert_equal(served, expected)
        append_whole(run, step)


def test_an_append_under_times_that_were_stored_ahead_keeps_the_address(
    server, store, name, append
):
    run = new_run(store, name, 3)
    run["time"][:] = range(3)
    for step in range(3):
        run["v"][step] = step + 1
        append(run, step, step)
        opened = server.zarr(f"/zarr/{name}")
        assert opened["time"][:].tolist() == [0, 1, 2]
        assert opened["v"][step, 0] == step + 1
    assert run.latest() == 2


def test_scattered_reads_keep_the_address_until_one_of_their_steps_changes(server, store, name):
    array, steps = new_run(store, name, 80)["v"], range(0, 80, 2)
    for step in steps:
        assert cells_at(server, "", "zarr", name, step, 0) == [0, 0]
    array[79] = 1
    assert cells_at(server, "", "zarr", name, 79, 0) == [1, 1]
    array[2] = 1
    assert cells_at(server, "", "zarr", name, 2, 0) is None


@pytest.mark.parametrize("old", [0, 1])
@pytest.mark.parametrize("in_one_commit", [False, True])
def test_variables_are_not_given_from_both_sides_of_a_write(
    server, store, name, in_one_commit, old
):
    run = new_run(store, name, 1)
    path = "inner/u" if in_one_commit or old else "u"
    arrays = [run.create_array(path, (1, WIDTH), "i4", dims=("time", "x")), run["v"]]
    if old:
        arrays[0][0] = arrays[1][0] = old
    opened = server.zarr(f"/zarr/{name}")
    assert opened[path][0, 0] == old
    if in_one_commit:
        with store.transaction() as both:
            for array in arrays:
                both.write(array, 0, 2)
    else:
        arrays[0][0] = arrays[1][0] = 2
    with pytest.raises(Exception, match="410"):
        opened["v"][0, 0]


@pytest.mark.parametrize(("path", "in_one_commit"), [("u", True), ("u", False), ("inner/u", True)])
def test_variables_are_not_given_from_both_sides_of_a_restart(
    server, store, name, path, in_one_commit
):
    run = new_run(store, name, 1)
    arrays = [run.create_array(path, (1, WIDTH), "i4", dims=("time", "x")), run["v"]]
    opened = server.zarr(f"/zarr/{name}")
    arrays[0][0] = arrays[1][0] = 1
    run.publish(0)
    assert opened[path][0, 0] == 1
    run.unpublish(0)
    if in_one_commit:
        with store.transaction() as both:
            for array in arrays:
                both.write(array, 0, 2)
    else:
        arrays[0][0] = arrays[1][0] = 2
    run.publish(0)
    with pytest.raises(Exception, match="410"):
        opened["v"][0, 0]
    assert server.zarr(server.current(f"/zarr/{name}"))["v"][0, 0] == 2


def test_a_client_of_an_ended_address_does_not_end_the_next(server, store, name):
    array = new_run(store, name, 1)["v"]
    assert cells_at(server, "", "zarr", name, 0, 0) == [0, 0]
    array[0] = 1
    prefix = server.current(f"/zarr/{name}").removesuffix(f"/zarr/{name}")
    assert [cells_at(server, "", kind, name, 0, 0) for kind in ("zarr", "dap")] == [None, None]
    array[0] = 2
    assert cells_at(server, prefix, "zarr", name, 0, 0) == [2, 2]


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


def write_the_time_from_each_rank(run, step):
    for rank in range(2):
        if step == run["v"].shape[0]:
            run.resize(time={"time": [step]})
        run["time"][step] = step
        run["v"][step, 2 * rank : 2 * rank + 2] = step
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
        (write_the_time_from_each_rank, 0),
        (write_the_time_from_each_rank, 6),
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
        assert np.asarray(data["time"][:]).tolist() == [*range(number // 2 + 1)]
        assert np.asarray(data["v"][:, 3]).tolist() == [*range(number // 2 + 1)]
    run["v"][5, 0] = 9
    for data in opened[-2:]:
        with pytest.raises(Exception, match=r"410|NetCDF"):
            np.asarray(data["v"][0])


def test_an_address_from_after_a_restart_outlasts_its_steps(server, store, name):
    run = new_run(store, name, 0)
    for step in range(4):
        append_whole(run, step)
    assert server.zarr(f"/published/zarr/{name}")["v"].shape == (4, WIDTH)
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
    query = views.Query(store._session, Address.parse(key.format(name)), "v", "")
    protocol.answer(query)
    monkeypatch.setattr(protocol, "shared_handle", overtaken)
    with pytest.raises(upwell.Dropped, match="two versions"):
        protocol.answer(query)


@pytest.mark.parametrize("key", ["/zarr/{}/v/c/0/0", "/zarr/{}/zarr.json", "/dap/{}.dods"])
def test_nothing_is_served_until_the_cluster_notes_served_steps(store, name, monkeypatch, key):
    append_whole(new_run(store, name, 0), 0)
    monkeypatch.setattr(_native.ArrayInfo, "writes", None)  # As in a listing before the upgrade.
    query = views.Query(store._session, Address.parse(key.format(name)), "v", "")
    with pytest.raises(upwell.Unavailable, match=r"needs 0\.5\.0 on every node"):
        (dap if "dap" in key else zarr_store).answer(query)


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


@pytest.mark.parametrize("is_during", [False, True])
@pytest.mark.parametrize("key", ["/zarr/{}/v/c/0", "/dap/{}.dods?v[0:1]"])
def test_a_request_lists_once_while_the_log_rests_and_still_sees_a_write(
    store, name, monkeypatch, key, is_during
):
    array = store.create_array(f"{name}/v", (2,), "i4", dims=("time",))
    array[:] = 1
    protocol, listed = zarr_store if "zarr" in key else dap, []
    query = views.Query(store._session, *_address_and_constraint(key.format(name)), "")
    usual_list, usual_read = type(query.session).list, protocol.read_cells

    def counted(*args, **options):
        listed.append(args)
        return usual_list(*args, **options)

    def overtaken(*args):
        array[:] = 2
        return usual_read(*args)

    def listings():
        listed.clear()
        protocol.answer(query)
        return len(listed)

    monkeypatch.setattr(type(query.session), "list", counted)
    assert any(listings() == 1 for _ in range(1000))  # The cluster's own records move the log too.
    if is_during:
        monkeypatch.setattr(protocol, "read_cells", overtaken)
    else:
        array[:] = 2
    with pytest.raises(upwell.Dropped, match="two versions"):
        protocol.answer(query)


def _address_and_constraint(key):
    path, _, constraint = key.partition("?")
    return Address.parse(path), constraint


@pytest.mark.parametrize("is_written", [False, True])
@pytest.mark.parametrize(
    ("array", "key", "value"),
    [("time", "calendar", "360_day"), ("v", "missing_value", 0)],
)
def test_an_added_meaning_ends_only_an_address_that_was_opened(
    server, store, name, array, key, value, is_written
):
    for group, is_opened in (("unread", False), ("opened", True)):
        run = new_run(store, f"{name}/{group}", 1)
        if is_written:
            run["time"][0] = run["v"][0] = 7
        paths = [f"/zarr/{name}/{group}/zarr.json", f"/dap/{name}/{group}.das"]
        if is_opened:
            assert server.get(paths[0])[0] == 200
        run[array].attrs["comment"] = "This one means nothing to a program."
        assert server.current(f"/zarr/{name}/{group}") == f"/zarr/{name}/{group}"
        run[array].attrs[key] = value
        assert [server.get(path)[0] for path in paths] == [410 if is_opened else 200] * 2


@pytest.mark.parametrize("is_one_tree", [False, True])
def test_groups_of_one_tree_are_not_given_from_two_versions(server, store, name, is_one_tree):
    paths = ["ocean", "land/ice"]
    runs = [new_run(store, f"{name}/{path}", 1) for path in paths]
    if is_one_tree:
        tree = server.zarr(f"/zarr/{name}")
        ocean, ice = (tree[path] for path in paths)
    else:
        ocean, ice = (server.zarr(f"/zarr/{name}/{path}") for path in paths)
    assert ocean["v"][0, 0] == 0
    for run in runs:
        run["v"][0] = 1
    with pytest.raises(Exception, match="410") if is_one_tree else contextlib.nullcontext():
        assert ice["v"][0, 0] == 1


def test_a_first_step_amid_an_opening_by_netcdf_is_refused(server, store, name):
    run = store.create_group(name)
    run.create_array("time", 0, "f8", dims="time")
    run.create_array("u", (0, 4), "f4", dims=("time", "x"))
    with requests.Session() as client:
        client.headers.update(server.headers | {"User-Agent": "oc4.9.2"})

        def ask(*parts):
            address = f"{server.url}/published/dap/{name}"
            return [client.get(f"{address}.{part}").status_code for part in parts]

        assert ask("dds", "das") == [200, 200]
        run.append({"time": 6, "u": np.ones(4)})
        assert ask("dds") == [410]
        assert set(ask("dds", "das", "dds", "dods?u")) <= {200, 203}
