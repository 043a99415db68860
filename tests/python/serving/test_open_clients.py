"""A served client gets the shape and the cells of what it opened, or an error that it notices."""

import sys

import numpy as np
import pytest
import xarray as xr
import zarr
from reruns.test_open_datasets import with_late_variable
from served import needs, tool
from served_cluster import _running, server, store  # noqa: F401

import upwell
from upwell._serving import dap, views, zarr_store
from upwell._serving.addresses import Address

# ruff: noqa: F811

pytestmark = pytest.mark.filterwarnings("ignore")


def steps(start, stop, width=5000):
    cells = 100.0 * np.arange(3)[:, None, None] + np.arange(start, stop)[:, None] + np.zeros(width)
    time = xr.date_range("2030-01-01", periods=stop)[start:]
    return xr.Dataset({"state": (("kind", "time", "x"), cells)}, {"time": time})


@pytest.mark.parametrize("view", ["", "/published", "/window"])
def test_each_netcdf_client_keeps_the_shape_that_it_opened(server, name, url, view):
    upwell.to_upwell(steps(0, 4), url, append_dim="time")
    with server.netcdf(f"{view}/dap/{name}") as early:
        upwell.to_upwell(steps(4, 5), url, append_dim="time")
        with server.netcdf(f"{view}/dap/{name}") as late:
            upwell.to_upwell(steps(5, 6), url, append_dim="time")
            np.testing.assert_array_equal(early["state"][:], steps(0, 4).state)
            np.testing.assert_array_equal(late["state"][:], steps(0, 5).state)


@pytest.mark.parametrize("shapes", [[(500, 60), (30, 40)], [(3, 4), (5, 6), (3, 6)]])
def test_unnamed_dimensions_keep_their_own_lengths(server, store, name, shapes):
    arrays = {f"v{n}": np.arange(y * x).reshape(y, x) for n, (y, x) in enumerate(shapes)}
    for key, cells in arrays.items():
        store.create_array(f"{name}/{key}", cells.shape, "i4")[...] = cells
    with server.netcdf(f"/dap/{name}") as file:
        for key, cells in arrays.items():
            np.testing.assert_array_equal(file[key][:], cells)


def test_a_netcdf_client_keeps_the_width_that_it_opened(server, store, name):
    array = store.create_array(name, (3, 5000), "i4", dims=("time", "x"))
    array[...] = cells = np.arange(15000).reshape(3, 5000)
    with server.netcdf(f"/dap/{name}") as file:
        array.resize(x=5001)
        np.testing.assert_array_equal(file[name][:], cells)


@pytest.mark.parametrize("view", ["", "/published"])
def test_a_netcdf_client_fails_on_steps_that_were_withdrawn_since(server, store, name, url, view):
    upwell.to_upwell(steps(0, 4), url, append_dim="time")
    with server.netcdf(f"{view}/dap/{name}") as file:
        store[name].unpublish(3)
        np.testing.assert_array_equal(file["state"][:, :3], steps(0, 3).state)
        with pytest.raises((OSError, RuntimeError)):
            file["state"][:]


def test_a_netcdf_client_whose_cookie_was_lost_gets_no_cells_without_indices(server, ocean):
    def status(constraint):
        address = f"{server.with_password(f'/dap/{ocean.name}')}.dods?{ocean.name}{constraint}"
        words = ["-gs", "-A", "oc4.9", "-o", "/dev/null", "-w", "%{http_code}", address]
        return tool("curl", *words).stdout

    assert (status(""), status("[0][0][0:8]")) == ("400", "203")


def test_a_jar_of_cookies_holds_no_later_program_back(server, name, url, tmp_path):
    (tmp_path / ".ncrc").write_text(f"HTTP.COOKIEJAR={tmp_path}/cookies\n")
    program = "import sys, netCDF4; f = netCDF4.Dataset(sys.argv[1]); print(f['state'][:][1, :, 0])"
    for stop in (2, 4):
        upwell.to_upwell(steps(stop - 2, stop), url, append_dim="time")
        address = server.with_password(f"/window/dap/{name}")
        done = tool(sys.executable, "-c", f"{program}; f.close()", address, HOME=str(tmp_path))
        assert done.stdout.strip() == str(100.0 + np.arange(stop))


@pytest.mark.parametrize("version", [2, 3])
def test_names_that_a_url_would_cut_are_spelled_out(server, store, name, version):
    spellings = {"a#1": "a%231", "a?": "a%3F", "a%231": "a%25231", "g#/v": "g%23/v", "5%": "5%"}
    for number, key in enumerate(spellings):
        store.create_array(f"{name}/{key}", 2, "f4", dims="x")[:] = number
    group = server.zarr(f"/zarr/{name}", version)
    assert {key for key, _ in group.members(None)} == {"g%23", *spellings.values()}
    assert [group[key][0] for key in spellings.values()] == [*range(len(spellings))]


@needs("cdo")
def test_cdo_knows_the_missing_cells_of_an_unpacked_series(server, store, name, tmp_path):
    for day, scale in ((1, 0.5), (2, 0.25)):
        labels = {"time": [np.datetime64(f"2030-01-0{day}", "ns")], "lat": [0.0], "lon": [0.0, 2.0]}
        data = xr.Dataset({"sst": (("time", "lat", "lon"), [[[np.nan, 15.0]]])}, labels)
        packing = {"dtype": "i2", "scale_factor": scale, "_FillValue": -1}
        data.to_netcdf(tmp_path / f"{day}.nc", encoding={"sst": packing})
    upwell.import_files(tmp_path, store, name, workers=2)
    means = tool("cdo", "-s", "output", "-fldmean", server.with_password(f"/dap/{name}"))
    assert means.stdout.split() == ["15", "15"]


@pytest.mark.parametrize("view", ["", "/published"])
def test_a_late_variable_is_served_without_its_withdrawn_cells(server, store, name, view):
    with_late_variable(store, name)["diag"][2] = 44
    with server.netcdf(f"{view}/dap/{name}") as file:
        file.set_auto_mask(False)
        for data in (file, server.zarr(f"{view}/zarr/{name}")):
            np.testing.assert_array_equal(data["diag"][:, 0], [0, 12, 44, np.nan])


def tree_of_two_members(store, name, *others):
    run = store.create_group(name)
    run.create_array("time", 0, "i8", dims="time")
    for path in ("m0/sst", "m1/sst", *others):
        store.create_array(f"{name}/{path}", (0, 2), "f4", dims=("time", "x"))
    for step in range(4):
        cells = {"m0/sst": [step] * 2, "m1/sst": [10 + step] * 2}
        run.append({"time": 6 * step} | cells | {path: [0, 0] for path in others})
    return run


def add_post(run):
    post = xr.Dataset({"diag": (("time", "x"), np.full((4, 2), 7.0))})
    upwell.to_upwell(xr.DataTree.from_dict({"post": post}), run, mode="a")


def let_a_late_group_lag(run):
    add_post(run)
    run.append({"time": 24, "m0/sst": [4, 4], "m1/sst": [14, 14], "mean": [9, 9]})


def restart_without_a_late_group(run):
    add_post(run)
    run.unpublish(2, keep_cells=True)
    for step in (2, 3):
        run["m0/sst"][step] = run["m1/sst"][step] = 20 + step
        run.publish(step)


def restart_one_member(run):
    run["m0"].unpublish(2)


@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize("view", ["", "/published"])
@pytest.mark.parametrize(
    ("change", "others"),
    [
        (let_a_late_group_lag, ["mean"]),
        (restart_without_a_late_group, []),
        (restart_without_a_late_group, ["mean"]),
        (restart_one_member, []),
        (restart_one_member, ["mean"]),
    ],
)
def test_groups_that_share_their_steps_open_as_a_tree(
    server, store, name, change, others, view, version
):
    change(run := tree_of_two_members(store, name, *others))
    served = server.store(f"{view}/zarr/{name}")
    tree = xr.open_datatree(served, engine="zarr", zarr_format=version)
    xr.testing.assert_equal(tree.load(), xr.open_datatree(run, published=True).load())


def test_a_member_alone_shows_its_own_steps(server, store, name):
    restart_one_member(tree_of_two_members(store, name))
    assert server.zarr(f"/published/zarr/{name}/m1")["sst"][:, 0].tolist() == [10, 11, 12, 13]
    assert server.get(f"/published/zarr/{name}/m0/sst/c/2/0")[0] == 400


def on_a_mesh(url):
    coords = {"time": [0, 6], "lat": ("x", [1.0, 2.0])}
    data = xr.Dataset({"v": (("time", "x"), np.ones((2, 2)))}, coords)
    upwell.to_upwell(data.assign(other=("y", [0.0])), url)


@pytest.mark.parametrize("key", ["/zarr/{}/v/c/0/0", "/dap/{}/v.dods?v[0][0]"])
def test_an_array_is_refused_once_any_of_its_labels_has_changed(server, store, name, url, key):
    on_a_mesh(url)
    store[name].delete("other")
    assert server.get(key.format(name))[0] == 200
    store[name]["lat"][:] = [2, 1]
    assert server.get(key.format(name))[0] == 410
    at = server.current(f"/zarr/{name}/v").partition("/zarr")[0]
    assert server.get(at + key.format(name))[0] == 200


@pytest.mark.parametrize("protocol", [zarr_store, dap])
def test_labels_that_change_during_a_request_fail_it(store, name, url, monkeypatch, protocol):
    def overtaken(*arguments):
        store[name]["time"][0] = 3
        store[name]["v"][0] = 3
        return views.read_cells(*arguments)

    on_a_mesh(url)
    address = Address.parse(f"/dap/{name}.dods" if protocol is dap else f"/zarr/{name}/v/c/0/0")
    query = views.Query(store._session, address, "v[0][0]", "")
    protocol.answer(query)  # A first OPeNDAP request for a step reads from a snapshot.
    monkeypatch.setattr(protocol, "read_cells", overtaken)
    with pytest.raises(upwell.Dropped, match="instead"):
        protocol.answer(query)


def test_one_zarr_read_of_several_chunks_is_one_version(server, store, name, monkeypatch):
    array = store.create_array(name, 2, "i4", chunks=(1,))
    array[:] = 1
    served = server.zarr(f"/zarr/{name}")
    get = type(served.store).get

    async def get_and_then_write(*arguments, **options):
        chunk = await get(*arguments, **options)
        array[:] = 2
        return chunk

    monkeypatch.setattr(type(served.store), "get", get_and_then_write)
    with zarr.config.set({"async.concurrency": 1}), pytest.raises(Exception, match="410"):
        served[:]


@needs("gdal_translate")
@pytest.mark.parametrize("path", ["/gdal/{}/a.json", "/gdal/{}.json:/a"])
def test_gdal_fails_once_it_reaches_no_server(server, store, name, tmp_path, path):
    store.create_array(f"{name}/a", (3, 2), "f4", chunks=(1, 2))[...] = 1
    path, requests = path.format(name), []
    assert server.gdal(path, tmp_path / "raw", cut=requests.append).returncode == 0
    assert np.fromfile(tmp_path / "raw", "f4").tolist() == [1] * 6
    for first_lost in set(requests):
        done = server.gdal(path, tmp_path / "raw", cut=first_lost.__eq__)
        assert done.returncode != 0 or np.fromfile(tmp_path / "raw", "f4").tolist() == [1] * 6
        assert done.returncode != 0 or f"/{name}/a/" not in first_lost


@needs("gdal_translate")
def test_gdal_fails_once_it_cannot_fetch_a_coordinate(server, name, url, tmp_path):
    coords = {"y": [10.0, 20.0, 30.0], "x": [1.0, 2.0]}
    upwell.to_upwell(xr.Dataset({"a": (("y", "x"), np.ones((3, 2)))}, coords), url)
    path = f"/gdal/{name}.json:/a"
    assert server.gdal(path, tmp_path / "raw").returncode == 0
    assert "map info" in (tmp_path / "raw.hdr").read_text()
    assert server.gdal(path, tmp_path / "raw", cut=lambda request: "/y/" in request).returncode != 0


def test_gdals_list_of_chunks_is_bounded(server, store, name):
    store.create_array(name, (2000, 2000), "f4", chunks=(1, 1))
    status, body = server.get(f"/gdal/{name}.json")
    assert status == 400 and b"chunks" in body
