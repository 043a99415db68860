"""`upwell serve` for callers without a token: what they see, point series and map tiles."""

import asyncio
import contextlib
import http.server
import io
import shutil
import subprocess
import threading

import numpy as np
import pandas as pd
import pytest
import requests
import xarray as xr
from matplotlib import colormaps, image
from numpy.testing import assert_array_equal
from playwright.sync_api import sync_playwright
from served import COMMAND, serving

import upwell
from upwell._serving import public

LON, LAT = np.arange(5, 360, 10), np.arange(85, -90, -10)
TILE = "WebMercatorQuad/0/0/0?variables=sst"


@pytest.fixture(scope="module")
def site():
    """The origin of an empty page."""

    class Page(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response_only(200)
            self.send_header("Content-Type", "text/html")
            self.end_headers()

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Page) as pages:
        threading.Thread(target=pages.serve_forever).start()
        yield f"http://127.0.0.1:{pages.server_port}"
        pages.shutdown()


@pytest.fixture(scope="module")
def _running(tmp_path_factory, site):
    directory = tmp_path_factory.mktemp("cluster")
    settings = {"memory": "128MiB", "disk": "1GiB", "sources": [tmp_path_factory.getbasetemp()]}
    with upwell.local_cluster(2, directory=directory, **settings) as cluster:
        cluster.create_group("centre/open")
        flags = "--public=centre/open", f"--cors={site}/"
        with serving(cluster.address, directory / "credentials/reader", *flags) as server:
            yield cluster, server


@pytest.fixture
def store(_running):
    return _running[0]


@pytest.fixture
def server(_running):
    return _running[1]


@pytest.fixture
def get(server):
    with requests.Session() as session:
        session.trust_env = False
        yield lambda path, **headers: session.get(server.url + path, headers=headers)


@pytest.fixture
def shown(name):
    return f"centre/open/{name}"


def world(first="2027-01-01", value=0):
    sst = value + np.arange(3 * 18 * 36, dtype="f4").reshape(3, 18, 36) + np.float32(0.1)
    sst[:, 5, 7] = np.nan
    coords = {"time": pd.date_range(first, periods=3), "lat": LAT, "lon": LON}
    return xr.Dataset({"sst": (("time", "lat", "lon"), sst, {"units": "K"})}, coords)


def table(reply):
    assert reply.status_code == 200, reply.text
    return pd.read_csv(io.StringIO(reply.text), dtype={"sst": "f4"})


def pixels(reply):
    assert reply.status_code == 200, reply.text
    return np.rint(255 * image.imread(io.BytesIO(reply.content)))


def test_only_the_public_group_needs_no_token(store, server, get, shown, name):
    private = [name, f"centre/open{name}", f"centre/{name}", f"{shown}/.next"]
    for path in (shown, *private):
        upwell.to_upwell(world(), store.url(path))
    store[shown].snapshot(name)
    for engine, kind, options in [("zarr", "zarr", {"zarr_format": 3}), ("netcdf4", "dap", {})]:
        with xr.open_dataset(f"{server.url}/{kind}/{shown}", engine=engine, **options) as got:
            xr.testing.assert_equal(got, world())
    forms = ["/zarr/{}/zarr.json", "/zarr/{}/.zmetadata", "/zarr/{}/sst/c/0/0/0", "/dap/{}.dds"]
    forms += ["/gdal/{}.json", "/index/{}", "/current/zarr/{}", "/edr/{}", "/tiles/{}/" + TILE]
    for form in forms:
        reply = get(form.format(shown))
        assert reply.status_code == 200 and b".next" not in reply.content, form
        assert [get(form.format(path)).status_code for path in private] == [401] * 3 + [403], form
        assert server.get(form.format(name))[0] == 200
        assert get(f"/snapshots/{name}{form.format(shown)}").status_code in (404, 410)
    assert get("/").text == "/index/centre/open\n" and get("/index/centre").status_code == 401
    store.rename(shown, f"centre/gone-{name}")
    assert not any(get(form.format(shown)).ok for form in forms)


def test_the_public_gets_no_coordinate_from_above(store, server, get, shown):
    store.create_array("centre/station", 2, "i4", dims="station")
    store.create_array(f"{shown}/v", 2, "f4", dims="station")
    assert b"Int32 station" in server.get(f"/dap/{shown}.dds")[1]
    assert "Float32 v" in (text := get(f"/dap/{shown}.dds").text) and "Int32" not in text


def test_chunks_are_compressed_and_a_cache_learns_of_new_steps(store, get, shown):
    upwell.to_upwell(world(), store.url(shown), chunks={"time": 8})
    first = get(chunk := f"/zarr/{shown}/sst/c/0/0/0")
    assert int(first.headers["Content-Length"]) < len(first.content) / 2
    assert first.headers["Cache-Control"] == "public, no-cache"
    assert get(chunk, Range="bytes=4-7").content == first.content[4:8]
    known = {"If-None-Match": first.headers["ETag"]}
    assert get(chunk, **known).status_code == 304
    upwell.to_upwell(world("2027-01-04"), store.url(shown), append_dim="time")
    assert (again := get(chunk, **known)).status_code == 200 and again.content != first.content


def test_a_series_is_that_of_the_nearest_cell_and_never_stale(store, get, shown):
    upwell.to_upwell(world(), store.url(shown))
    path, wanted = f"/edr/{shown}/position?coords=POINT(-13 42)", world().sst.sel(lon=345, lat=45)
    got = table(get(f"{path}&f=csv"))
    assert got.iloc[0, :3].tolist() == ["2027-01-01T00:00:00Z", 345, 45]
    assert_array_equal(got.sst, wanted)
    coverage = get(f"{path}&parameter-name=sst&datetime=2027-01-02T00:00Z/..").json()
    assert coverage["domain"]["axes"]["t"]["values"] == got.time[1:].tolist()
    assert_array_equal(np.float32(coverage["ranges"]["sst"]["values"]), wanted[1:])
    land = get(f"/edr/{shown}/position?coords=POINT(75 35)").json()
    assert land["ranges"]["sst"]["values"] == [None] * 3
    upwell.to_upwell(world("2027-01-03", 5), store.url(shown), upsert="time")
    store[shown].drop(time=0)
    store[shown].unpublish(4)
    newer = world(value=5).sst.sel(lon=345, lat=45)
    assert_array_equal(table(get(f"{path}&f=csv")).sst, [wanted[1], *newer[:2]])


def test_a_forecast_is_shown_as_its_best_series(store, get, shown):
    store.create_group(shown).set_cycles("%Y-%m-%d", members="m*")
    for value, path in enumerate(["2027-01-01/m0", "2027-01-02/m0", "2027-01-02/m1"]):
        upwell.to_upwell(world(path[:10], value), store.url(f"{shown}/{path}"))
    query = "position?coords=POINT(5 85)&f=csv"
    got = table(get(f"/edr/{shown}/{query}&member=m0"))
    assert got.sst.astype(int).tolist() == [0, 1, 649, 1297]
    assert get(f"/edr/{shown}").json()["dimensions"]["member"] == ["m0", "m1"]
    leads = table(get(f"/cube/edr/{shown}/{query}&init=2027-01-02&lead=24h"))
    assert leads.sst.astype(int).tolist() == [649, 650]
    fixed, tiles = (get(f"/current/best/{kind}/{shown}").text.strip() for kind in ("edr", "tiles"))
    before = pixels(get(f"/tiles/{shown}/{TILE}"))
    store.delete(f"{shown}/2027-01-02")
    assert table(reply := get(f"{fixed}/{query}&member=m0")).equals(got)
    assert "immutable" in reply.headers["Cache-Control"]
    assert_array_equal(pixels(get(f"{tiles}/{TILE}")), before)


@pytest.mark.parametrize("is_moved_away", [False, True])
def test_a_purge_ends_the_addresses_that_hold_the_cycle(store, get, shown, name, is_moved_away):
    store.purge("centre/open")  # Or it would share another test's address.
    store.create_group(shown).set_cycles("%Y-%m-%d")
    for day in ("2027-01-01", "2027-01-02"):
        upwell.to_upwell(world(day), store.url(cycle := f"{shown}/{day}"))
    ends = {"edr": "position?coords=POINT(5 85)&f=csv", "tiles": TILE}

    def ask():
        return [
            f"{get(f'/current/best/{k}/{shown}').text.strip()}/{end}" for k, end in ends.items()
        ]

    old = ask()
    if is_moved_away:
        store.rename(cycle, cycle := name)
    store.delete(cycle)
    assert [get(path).status_code for path in old] == [200, 200]
    store.purge(cycle)
    assert [get(path).status_code for path in old] == [410, 410]
    assert len(table(get(ask()[0]))) == 3
    store.purge("centre/open")


def test_each_pixel_has_the_colour_of_its_cell(store, get, shown):
    upwell.to_upwell(world().convert_calendar("noleap"), store.url(shown))
    options = "variables=sst&colorscalerange=0,700&style=magma&time=2027-01-01"
    shares = (np.arange(512) + 0.5) / 512
    lat = 2 * np.degrees(np.arctan(np.exp(np.pi * (1 - 2 * shares)))) - 90
    cells = world().sst[0].sel(lat=lat, lon=(360 * shares + 180) % 360, method="nearest")
    tiles = [
        [[pixels(get(f"/tiles/{shown}/WebMercatorQuad/1/{y}/{x}?{options}"))] for x in (0, 1)]
        for y in (0, 1)
    ]
    assert_array_equal(np.block(tiles), colormaps["magma"](cells.astype(float) / 700, bytes=True))


@pytest.mark.parametrize("grid", ["regular", "curved", "mesh"])
def test_a_region_across_the_date_line_ends_at_its_edges(store, get, shown, grid):
    lon, lat = np.array([160, 170, -180, -170, -160.0]), np.arange(-20, 21, 10.0)
    data = xr.Dataset({"sst": (("y", "x"), np.arange(25).reshape(5, 5))})
    data = data.assign_coords(east=("x", lon, {"units": "degrees_east"}), lat=("y", lat))
    if grid != "regular":
        data = data.assign_coords({n: data[n].variable.set_dims(data.sizes) for n in data.coords})
    if grid == "mesh":
        data = data.stack(cell=["y", "x"], create_index=False)
    upwell.to_upwell(data, store.url(shown))
    assert table(get(f"/edr/{shown}/position?coords=POINT(187 8)&f=csv")).sst.tolist() == [18]
    assert "outside the grid" in get(f"/edr/{shown}/position?coords=POINT(0 0)").text
    opaque = pixels(get(f"/tiles/{shown}/{TILE}"))[..., 3] > 0
    assert opaque[112:144, :16].all() and opaque[112:144, -16:].all()
    assert not opaque[:, 40:-40].any() and not opaque[:80].any()


def test_bad_or_costly_requests_are_refused(store, server, get, shown):
    upwell.to_upwell(world(), store.url(shown))
    for label, length, chunks in [("long", 10**6, (1000, 1, 1)), ("wide", 10**5, (1, 18, 36))]:
        store.create_array(
            f"{shown}/{label}/v", (length, 18, 36), "f4", dims=("n", "lat", "lon"), chunks=chunks
        )
    store.create_array(
        f"{shown}/fine/v", (5000, 999, 999), "f4", dims=("n", "lat", "lon"), chunks=(1, 999, 999)
    )
    for dim in ("lat", "lon"):
        store.create_array(f"{shown}/fine/{dim}", 999, "f4", dims=dim)[...] = np.arange(999) / 20
    point, tile = "position?coords=POINT(0 0)", f"/tiles/{shown}/{TILE}"
    for path, words in {
        f"/edr/{shown}/position": "a longitude and a latitude",
        f"/edr/{shown}/position?coords=POINT(0 91)": "a longitude and a latitude",
        f"/edr/{shown}/{point}&parameter-name=ice": "no variable",
        f"/edr/{shown}/{point}&datetime=soon": "no label",
        f"/edr/{shown}/{point}&datetime=2030": "nothing at",
        f"/edr/{shown}/{point}&depth=5": "neither a parameter",
        f"/edr/{shown}/{point}&f=xml": "json or csv",
        f"/edr/{shown}/long/{point}": "200000 values",
        f"/edr/{shown}/fine/{point}": "MiB of chunks",
        f"/dap/{shown}/wide.dods?v": "without a token",
        f"{tile}&colorscalerange=1,nan": "a range like",
        f"{tile}&style=plaid": "colour maps",
        f"{tile}&width=99999": "width=256",
        f"{tile}&time=2027-01": "3 fit",
        f"{tile}&variables=sst": "twice",
        tile.replace("0/0/0", "1/2/0"): "no tile",
    }.items():
        assert (reply := get(path)).status_code == 400 and words in reply.text, path


def test_no_query_makes_the_server_fail(store, get, shown):
    store.create_group(shown).set_cycles("%Y-%m-%d", members="m*")
    upwell.to_upwell(world(), store.url(f"{shown}/2027-01-01/m0"))
    keys = "coords f parameter-name datetime init lead member lat variables style colorscalerange"
    words = [
        "",
        "..",
        "/",
        ",",
        "-",
        "Z",
        "+01:00",
        "2027",
        "0001-01-01",
        "T00",
        "1e99",
        "nan",
        "9" * 30,
    ]
    words += ["%00", "%ff", "sst", "time", "m0", "h", "csv", "POINT(1e99 -.5)", "POINT(", "1"]
    rng = np.random.default_rng(0)
    for _ in range(150):
        odd = {
            key: "".join(rng.choice(words, rng.integers(1, 4)))
            for key in rng.choice(keys.split(), 1)
        }
        for path, usual in [
            (f"edr/{shown}/position", {"coords": "POINT(0 0)"}),
            (f"tiles/{shown}/WebMercatorQuad/9/0/0", {"variables": "sst"}),
        ]:
            query = "&".join(f"{key}={text}" for key, text in (usual | odd).items())
            assert get(f"/cube/{path}?{query}").status_code in (200, 400), query


def test_one_caller_takes_only_its_share_of_the_turns():
    async def play():
        turns, inside, done = public.Turns(), [], asyncio.Event()

        async def ask(remote):
            with contextlib.suppress(public.TooManyRequests):
                async with turns.of(remote):
                    inside.append(remote)
                    return await done.wait()

        many = [f"2001:db8::{n:x}" for n in range(public.MAX_REQUESTS_OF_ONE_CALLER + 5)]
        tasks = [asyncio.create_task(ask(remote)) for remote in [*many, "192.0.2.1"]]
        await asyncio.sleep(0)
        assert inside == [*many[: public.MAX_REPLIES_OF_ONE_CALLER], "192.0.2.1"]
        done.set()
        assert (await asyncio.gather(*tasks)).count(None) == 5 and await ask(many[0])

    asyncio.run(play())


@pytest.mark.parametrize("flag", ["--public=/", "--public=a/.b", "--cors=maps.example"])
def test_bad_flags_stop_the_server(store, flag):
    words = [*COMMAND, "--cluster", store.address, "--listen=127.0.0.1:0", flag]
    done = subprocess.run(words, capture_output=True, text=True)
    assert done.returncode and flag.partition("=")[2] in done.stderr


@pytest.mark.skipif(not shutil.which("chromium"), reason="needs chromium")
def test_a_page_of_the_named_origin_draws_a_map_and_no_other_does(store, server, get, site, shown):
    upwell.to_upwell(world(), store.url(shown))
    script = """async ([root, name, tile]) => {
      const get = path => fetch(root + path);
      const series = await (await get(`/edr/${name}/position?coords=POINT(15 85)`)).json();
      const chunk = new Float32Array(await (await get(`/zarr/${name}/sst/c/0/0/0`)).arrayBuffer());
      const canvas = new OffscreenCanvas(256, 256).getContext("2d");
      canvas.drawImage(await createImageBitmap(await (await get(tile)).blob()), 0, 0);
      const beyond = await get(`/zarr/${name}/sst/c/9/9/9`);
      const pixel = [...canvas.getImageData(9, 99, 1, 1).data];
      return [series.ranges.sst.values[0], chunk[1], pixel, beyond.status];
    }"""
    given = [server.url, shown, tile := f"/tiles/{shown}/{TILE}"]
    wanted = [1.1, float(np.float32(1.1)), pixels(get(tile))[99, 9].tolist(), 400]
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page()
        page.goto(site, timeout=0)
        assert page.evaluate(script, given) == wanted
        page.goto(site.replace("127.0.0.1", "localhost"), timeout=0)
        with pytest.raises(Exception, match="Failed to fetch"):
            page.evaluate(script, given)
