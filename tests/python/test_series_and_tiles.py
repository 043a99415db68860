"""A series or a tile gives the cell that every other reader has for its place and time."""

import csv
import io
import json
import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta, timezone

import netCDF4
import numpy as np
import pandas as pd
import pytest
import xarray as xr
from numpy.testing import assert_array_equal
from test_public import _running, get, pixels, server, shown, site, store, table  # noqa: F401

import upwell
from upwell._serving.addresses import Address
from upwell._serving.maps import edr, locating, periods, tiles
from upwell._serving.maps.fields import Fields
from upwell._serving.views import Query

# ruff: noqa: F811
LON, LAT = np.arange(0, 360, 10.0), np.arange(-80, 81, 10.0)


def level(values, times=None, lon=LON, lat=LAT):
    """Its `sst` has one value for each time, the same at every place."""
    times = pd.date_range("2027-01-05", periods=len(values)) if times is None else times
    cells = np.float32(values)[:, None, None] * np.ones((len(lat), len(lon)), "f4")
    coords = {"time": pd.to_datetime(times), "lat": lat, "lon": lon}
    return xr.Dataset({"sst": (("time", "lat", "lon"), cells)}, coords)


@pytest.fixture
def series(get, shown):
    return lambda more="", at="10 10": get(f"/edr/{shown}/position?coords=POINT({at})&f=csv{more}")


@pytest.fixture
def drawn(get, shown):
    """The whole numbers up to 25 that the world's tile shows, and NaN where it is transparent."""

    def draw(more="", variable="sst"):
        options = f"variables={variable}&style=gray&colorscalerange=0,25{more}"
        found = pixels(get(f"/tiles/{shown}/WebMercatorQuad/0/0/0?{options}"))
        return np.where(found[..., 3] > 0, np.rint(found[..., 0] * 25 / 255), np.nan)

    return draw


def values_in(tile):
    return np.unique(tile[np.isfinite(tile)]).tolist()


def store_mesh(store, name, day, values, east=0.0):
    run = store.create_group(name)
    run.create_array("time", 0, "i8", dims="time", attrs={"units": "days since 2027-01-05"})
    lon, lat = np.meshgrid(east + np.arange(20.0), np.arange(20.0))
    for own, cells in (("lon", lon), ("lat", lat)):
        run.create_array(own, 400, "f8", dims="node")[:] = cells.ravel()
    run.create_array("sst", (0, 400), "f4", dims=("time", "node"))
    for step, value in enumerate(values):
        run.append({"time": day + step, "sst": np.full(400, value)})


def test_cycles_on_a_mesh_have_one_time_at_all_places(store, shown, series, drawn):
    store.create_group(shown).set_cycles("%Y-%m-%d")
    store_mesh(store, f"{shown}/2027-01-05", 0, [1, 2, 3])
    store_mesh(store, f"{shown}/2027-01-06", 1, [4, 5, 6])
    assert table(series()).sst.tolist() == [1, 4, 5, 6]
    assert values_in(drawn()) == [6]
    store_mesh(store, f"{shown}/2027-01-08", 3, [7], east=5)
    assert "the grid differs" in series().text
    moved = table(series("&datetime=2027-01-08", "24 10"))
    assert (moved.longitude.tolist(), moved.sst.tolist()) == ([24], [7])


def test_members_on_a_mesh_are_not_mixed(store, shown, series, drawn):
    for member in range(3):
        store_mesh(store, f"{shown}/m{member}", 0, [member + 1])
    store[shown].set_members("m*")
    assert table(series()).sst.tolist() == [1, 2, 3]
    assert values_in(drawn()) == [1] and values_in(drawn("&member=m1")) == [2]


@pytest.mark.parametrize("calendar", ["standard", "noleap"])
def test_a_date_is_taken_in_its_zone(store, shown, series, drawn, calendar):
    hours = level(range(24), pd.date_range("2027-01-06", periods=24, freq="h"))
    upwell.to_upwell(hours.convert_calendar(calendar), store.url(shown))
    for text in ("12:00:00+00:00", "14:00+02:00", "14%2B02", "06:30-0530", "12:00:00.000Z"):
        assert table(series(f"&datetime=2027-01-06T{text}")).sst.tolist() == [12], text
        assert values_in(drawn(f"&time=2027-01-06T{text}")) == [12], text
    for more in ("NaT", "now", "06/01/2027", "2027-02-30", "2027-01-06T03&time=2027-01-06T04"):
        assert series(f"&datetime={more}").status_code == 400, more


def _dated_apart(style):
    """Three steps whose values are their days, and the name of those dates."""
    data = level([5, 6, 7])
    days, valid = data.time.values, {"standard_name": "time"}
    if style == "grib":
        starts = "time", days - np.timedelta64(1, "D"), {"standard_name": "forecast_reference_time"}
        return data.assign_coords(time=starts, valid_time=("time", days, valid)), "valid_time"
    if style == "nemo":
        data = data.assign_coords(time=np.zeros(3), time_centered=("time", days, valid))
        data.time_centered.encoding["calendar"] = "noleap"
        return data.rename(time="time_counter"), "time_centered"
    data = data.drop_vars("time").rename(time="Time")
    if style == "xtime":
        return data.assign_coords(XTIME=("Time", days)), "XTIME"
    texts = np.array([f"2027-01-0{day}_00:00:00" for day in (5, 6, 7)], "S19")
    return data.assign(Times=("Time", texts)), "Times"


@pytest.mark.parametrize("style", ["grib", "nemo", "xtime", "text"])
def test_dates_need_not_be_in_the_index(store, shown, series, drawn, get, tmp_path, style):
    data, clock = _dated_apart(style)
    data.to_netcdf(tmp_path / "run.nc", unlimited_dims=data[clock].dims)
    run = upwell.import_files(tmp_path / "run.nc", store, shown, workers=1)
    found = table(series("&datetime=2027-01-06"))
    assert (found.sst.tolist(), found[clock].tolist()) == ([6], ["2027-01-06T00:00:00Z"])
    assert values_in(drawn()) == [7]
    assert values_in(drawn("&datetime=2027-01-05")) == [5]
    assert values_in(drawn(f"&{clock}=2027-01-06")) == [6]
    run.retain(steps=2)
    axes = get(f"/edr/{shown}/position?coords=POINT(0 0)").json()["domain"]["axes"]
    assert axes["t"]["values"] == ["2027-01-06T00:00:00Z", "2027-01-07T00:00:00Z"]


def test_a_variable_that_has_steps_in_one_cycle_spares_the_others(store, shown, series, drawn):
    store.create_group(shown).set_cycles("%Y-%m-%d")
    upwell.to_upwell(level([1]).assign(dt=60), store.url(f"{shown}/2027-01-05"))
    today = level([2, 3], ["2027-01-06", "2027-01-07"]).assign(dt=("time", [60, 30]))
    upwell.to_upwell(today, store.url(f"{shown}/2027-01-06"))
    assert table(series()).sst.tolist() == [1, 2, 3]
    assert values_in(drawn()) == [3]


def test_any_text_is_a_period_or_is_refused():
    rng = np.random.default_rng(0)
    for _ in range(2000):
        zone = timezone(timedelta(minutes=int(rng.integers(-720, 840))))
        instant = datetime(1900, 1, 1, tzinfo=UTC) + timedelta(seconds=rng.uniform(0, 2**33))
        text = instant.astimezone(zone).isoformat(timespec=rng.choice(["minutes", "auto"]))
        start, stop = periods.period(text.replace("+", rng.choice([" ", "+"])), datetime)
        assert start <= instant.replace(tzinfo=None) < stop <= start + timedelta(minutes=1), text
        at, cut = rng.integers(len(text)), rng.integers(4)
        odd = text[:at] + rng.choice([*"09:-+ TZ.", ""]) + text[at + cut :]
        try:
            start, stop = periods.period(odd, datetime)
        except (ValueError, OverflowError):
            continue
        assert start < stop, odd


def test_a_cube_takes_no_start_of_a_cycle_for_a_valid_time(store, shown, get):
    store.create_group(shown).set_cycles("%Y-%m-%d")
    upwell.to_upwell(level([1, 2]), store.url(f"{shown}/2027-01-05"))
    path = f"/cube/edr/{shown}/position?coords=POINT(0 0)"
    assert [*get(path).json()["domain"]["axes"]] == ["x", "y", "init", "lead"]
    assert get(f"{path}&datetime=2027-01-05").status_code == 400


@pytest.mark.parametrize(
    ("grid", "inside", "outside", "share"),
    [
        ({"lon": np.r_[-180:-69, 100:180]}, "-70 0", "-69 0", 191 / 360),
        ({"lon": np.where(LON == 50, np.nan, LON)}, "40 0", "48 0", 35 / 36),
        ({"lat": np.r_[-80:-59:10, 60:81:10]}, "0 60", "0 50", 0),
    ],
)
def test_a_hole_in_a_grid_is_outside_it(store, shown, series, drawn, grid, inside, outside, share):
    upwell.to_upwell(level([1], **grid), store.url(shown))
    found = table(series(at=inside))
    assert f"{found.longitude[0]:.0f} {found.latitude[0]:.0f}" == inside
    assert "outside the grid" in series(at=outside).text
    assert np.isfinite(drawn()[128]).mean() == pytest.approx(share, abs=0.005)


@pytest.mark.parametrize(
    "lon",
    [
        np.float32(np.arange(-2, 3602) / 10),
        np.r_[0:100:5, 100:110:0.25, 110:360:5],
        np.arange(179.5, -180, -1),
    ],
    ids=["halo", "refined", "falling"],
)
def test_a_global_grid_has_no_hole(lon):
    wanted = np.random.default_rng(0).uniform(-180, 360, 2000)
    wanted[:100] = np.linspace(-0.33, 0.33, 100)
    finder = locating.finder(xr.Variable("x", lon), xr.Variable("y", LAT))
    cells, inside = finder.nearest(wanted, np.array(0.0))
    distances = np.abs((lon - wanted[:, None] + 180) % 360 - 180)
    assert inside.all()
    assert (distances[range(2000), cells["x"]] <= distances.min(axis=1) + 1e-4).all()


def test_radians_are_not_taken_for_degrees(store, shown, series, drawn):
    lon, lat = (own.ravel() for own in np.meshgrid(LON, LAT))
    coords = {
        f"c{kind[:3]}": ("cell", np.radians(own), {"standard_name": kind, "units": "radian"})
        for kind, own in (("longitude", lon), ("latitude", lat))
    }
    upwell.to_upwell(xr.Dataset({"sst": ("cell", lat)}, coords), store.url(shown))
    assert table(series(at="21 41")).iloc[0].tolist() == pytest.approx([20, 40, 40])
    assert np.isfinite(drawn()).all()
    store[f"{shown}/clon"].attrs["units"] = "km"
    assert "degrees or radians" in series().text


def test_a_tile_shows_the_latest_date_in_whatever_order_they_came(store, shown, drawn):
    for day in (5, 7, 6):
        data = level([day], [f"2027-01-0{day}"])
        upwell.to_upwell(data, store.url(shown), upsert="time", repeat_labels=True)
    assert values_in(drawn()) == [7]


def import_packed(store, name, path, day="2027-01-05", scale=0.5):
    """In its second step, `sst` is out of range and `ice` is unwritten."""
    level([0, 0], pd.date_range(day, periods=2)).drop_vars("sst").to_netcdf(path)
    with netCDF4.Dataset(path, "a") as file:
        for own, more in (("sst", {"valid_range": np.int16([0, 50])}), ("ice", {})):
            dims, fill = ("time", "lat", "lon"), -999 if more else None
            variable = file.createVariable(own, "i2", dims, fill_value=fill)
            variable.setncatts({"scale_factor": scale} | more)
            variable[0] = 3
        file["sst"][1] = 900
    upwell.import_files(path, store, name)


def test_cells_that_other_protocols_have_missing_are_missing(
    store, server, shown, series, drawn, tmp_path
):
    import_packed(store, shown, tmp_path / "packed.nc")
    for own in ("sst", "ice"):
        assert_array_equal(server.zarr(f"/zarr/{shown}/{own}")[:, 0, 0], [3, np.nan])
        assert_array_equal(table(series())[own], [3, np.nan])
        assert values_in(drawn(variable=own)) == []


def test_a_variable_keeps_the_steps_that_another_has_dropped(store, shown, series, drawn):
    data = level([1, 2, 3, 4])
    upwell.to_upwell(data.assign(bulky=2 * data.sst.astype("i4")), store.url(shown))
    store[f"{shown}/bulky"].retain(steps=2)
    assert table(series("&parameter-name=sst")).sst.tolist() == [1, 2, 3, 4]
    assert table(series("&parameter-name=bulky")).bulky.tolist() == [6, 8]
    assert_array_equal(table(series())[["sst", "bulky"]].T, [[1, 2, 3, 4], [np.nan, np.nan, 6, 8]])
    assert values_in(drawn("&time=2027-01-05")) == [1]
    assert "nothing at" in series("&parameter-name=bulky&time=2027-01-05").text


def test_a_dimension_without_labels_keeps_its_indices(store, shown, series):
    upwell.to_upwell(level([0, 1, 2, 3]).drop_vars("time"), store.url(shown))
    store[shown].drop(time=0)
    assert table(series()).time.tolist() == [1, 2, 3]
    assert table(series("&time=2"))[["time", "sst"]].values.tolist() == [[2, 2]]
    assert [series(f"&time={step}").status_code for step in (-1, 0, 4)] == [400] * 3


def test_a_large_integer_names_only_itself(store, shown, series):
    upwell.to_upwell(level([1]).expand_dims(buoy=[2**60, 2**60 + 1]), store.url(shown))
    assert table(series(f"&buoy={2**60 + 1}")).buoy.tolist() == [2**60 + 1]


def test_a_run_with_a_nest_is_served_as_itself(store, shown, series, drawn):
    upwell.to_upwell(level([1, 2]), store.url(shown))
    nest = level([7, 8], lon=np.arange(20.0))
    upwell.to_upwell(nest.assign(fine=nest.sst), store.url(f"{shown}/nest"))
    store[shown].set_members("nest")
    assert table(series()).sst.tolist() == [1, 2]
    assert table(series("&parameter-name=sst", "100 0")).sst.tolist() == [1, 2]
    assert values_in(drawn()) == [2]
    assert table(series("&parameter-name=fine")).member.tolist() == ["nest", "nest"]


def test_bounds_are_no_variables_of_a_series(store, shown, series):
    lon, lat = np.meshgrid(LON, LAT)
    coords = {"lon": (("y", "x"), lon, {"bounds": "corners"}), "lat": (("y", "x"), lat)}
    corners = ("y", "x", "corner"), np.dstack([lon] * 4)
    data = xr.Dataset({"sst": (("y", "x"), lat), "corners": corners}, coords)
    upwell.to_upwell(data, store.url(shown))
    assert series().text == "longitude,latitude,sst\n10.0,10.0,10.0\n"


def test_text_in_a_table_is_no_formula(store, shown, series):
    labels = ["=1+1", " @x", "-2", "'a", "a\r=1", "ship"]
    data = level([-1]).expand_dims(source=labels).rename(sst="+sst")
    upwell.to_upwell(data, store.url(shown))
    head, *rows = csv.reader(io.StringIO(series().text, newline=""))
    assert head[-1] == "'+sst" and rows[0][-1] == "-1.0"
    assert [row[0] for row in rows] == ["'=1+1", "' @x", "'-2", "''a", "a\r=1", "ship"]


def test_all_of_a_chunk_counts_against_the_bound(store, server, get, shown):
    group = store.create_group(shown)
    for dim in ("lat", "lon"):
        group.create_array(dim, 1000, "f4", dims=dim)[:] = np.linspace(-80, 80, 1000)
    dims, shape = ("time", "depth", "lat", "lon"), (2000, 100, 1000, 1000)
    group.create_array("deep", shape, "f4", dims=dims, chunks=(1, 100, 100, 100))
    group.create_array("long", shape, "f4", dims=dims, chunks=(2000, 1, 16, 16))
    with store.transaction() as change:
        for step in range(1200):
            change.publish(group, step)
    for path in (
        f"/edr/{shown}/position?coords=POINT(1 1)&parameter-name=deep&depth=0",
        f"/tiles/{shown}/WebMercatorQuad/0/0/0?variables=long&colorscalerange=0,1",
        f"/tiles/{shown}/WebMercatorQuad/9/255/255?variables=long",
        f"/dap/{shown}.dods?deep[0:1199][0][0][0]",
    ):
        assert "MiB of chunks" in get(path).text, path


def answer_of(protocol, store, path, constraint):
    return protocol.answer(Query(store._session, Address.parse(path), constraint, "")).start[0]


@pytest.mark.parametrize("names", [["time", "u", "v"], ["u", "v"]])
def test_a_series_is_of_one_version_whenever_a_commit_comes(store, name, monkeypatch, names):
    data = level([0], ["2027-01-01"]).rename(sst="u").assign(v=lambda own: own.u)
    upwell.to_upwell(data, store.url(name), encoding={"time": {"units": "days since 2027-01-01"}})
    usual, days = Fields.read, iter(range(1, 1000))

    def overtaken(*arguments):
        with store.transaction() as change:
            day = next(days)
            for own in names:
                change.write(store[f"{name}/{own}"], ..., day)
        return usual(*arguments)

    monkeypatch.setattr(Fields, "read", overtaken)
    snapshots = len(store.snapshots())
    for _ in range(3):
        least = store[f"{name}/u"][0, 0, 0]
        got = json.loads(answer_of(edr, store, f"/edr/{name}/position", "coords=POINT(0 0)"))
        (u,), (v,) = (got["ranges"][own]["values"] for own in "uv")
        day = pd.Timestamp(*got["domain"]["axes"]["t"]["values"]).day_of_year - 1
        assert least <= u == v and day == u * ("time" in names)
    assert len(store.snapshots()) == snapshots


def test_the_first_tiles_share_one_search_tree(store, name, monkeypatch):
    store_mesh(store, name, 0, [1], east=0.123)
    usual_read, usual_finder, built = Fields.numbers, locating.finder, []
    together = threading.Barrier(8)
    seen = threading.local()

    def meeting(*arguments):
        if not vars(seen):
            seen.turn = together.wait(120)
        return usual_read(*arguments)

    def counted(*arguments):
        built.append(1)
        return usual_finder(*arguments)

    monkeypatch.setattr(Fields, "numbers", meeting)
    monkeypatch.setattr(locating, "finder", counted)
    paths = [f"/tiles/{name}/WebMercatorQuad/3/3/{column}" for column in range(8)]
    with ThreadPoolExecutor(8) as pool:
        assert all(pool.map(lambda path: answer_of(tiles, store, path, "variables=sst"), paths))
    assert len(built) == 1


@pytest.mark.parametrize("second_scale", [0.5, 0.25])
def test_a_view_has_the_cells_missing_that_its_cycles_have(
    store, server, shown, series, tmp_path, second_scale
):
    store.create_group(shown).set_cycles("%Y-%m-%d")
    for day, scale in (("2027-01-05", 0.5), ("2027-01-07", second_scale)):
        import_packed(store, f"{shown}/{day}", tmp_path / f"{day}.nc", day, scale)
    best = server.zarr(server.current(f"/best/zarr/{shown}"))
    for own in ("sst", "ice"):
        assert_array_equal(table(series())[own], [3, np.nan] * 2)
        assert_array_equal(best[own][:, 0, 0], [3, np.nan] * 2)


def import_plain(store, name, path, day, least):
    """No variable is packed, and netCDF4 masks the second step of each."""
    level([0, 0], pd.date_range(day, periods=2)).drop_vars("sst").to_netcdf(path)
    with netCDF4.Dataset(path, "a") as file:
        for own, dtype, fill, attrs in [
            ("sst", "f4", None, {"valid_min": np.float32(least)}),
            ("ice", "f4", None, {}),
            ("count", "i8", None, {}),
            ("age", "i2", -1, {"units": "days"}),
        ]:
            variable = file.createVariable(own, dtype, ("time", "lat", "lon"), fill_value=fill)
            variable.setncatts(attrs)
            variable[0] = 3
        file["sst"][1] = least - 1
    upwell.import_files(path, store, name)


@pytest.mark.parametrize("limits", [[0], [0, 0], [2, 0]], ids=["run", "view", "unlike"])
def test_what_netcdf_masks_is_missing_without_packing(
    store, shown, series, drawn, tmp_path, limits
):
    if is_view := len(limits) > 1:
        store.create_group(shown).set_cycles("%Y-%m-%d")
    for day, least in zip(("2027-01-05", "2027-01-07"), limits, strict=False):
        import_plain(store, shown + f"/{day}" * is_view, tmp_path / f"{day}.nc", day, least)
    for own in ("sst", "ice", "count", "age"):
        assert_array_equal(table(series())[own], [3, np.nan] * len(limits), own)
        assert values_in(drawn(variable=own)) == []
        assert values_in(drawn("&time=2027-01-05", own)) == [3]


def test_degrees_may_count_westwards_and_southwards(store, shown, series):
    data = level([0]) + LON + 1000 * LAT[:, None]
    west, south = ("lon", -LON, {"units": "degree_west"}), ("lat", -LAT, {"units": "degreesS"})
    upwell.to_upwell(data.assign_coords(lon=west, lat=south), store.url(shown))
    assert table(series(at="40 20")).iloc[0, 1:].tolist() == [40, 20, 20_040]


@pytest.mark.parametrize("land", [np.s_[30:, 30:], np.s_[:, -1]], ids=["tile", "column"])
@pytest.mark.parametrize("blank", [0, -1, -720])
def test_land_without_a_place_hides_no_ocean(store, shown, series, land, blank):
    lon, lat = np.meshgrid(*[np.arange(-20.4, 20)] * 2)
    sst, dims = np.ones_like(lon), ("y", "x")
    sst[land], lon[land], lat[land] = np.nan, blank, blank
    data = xr.Dataset({"sst": (dims, sst)}, {"nav_lon": (dims, lon), "nav_lat": (dims, lat)})
    upwell.to_upwell(data, store.url(shown))
    assert [table(series(at=f"{at} {at}")).sst[0] for at in (0, 0.1, -1)] == [1, 1, 1]


def test_rotated_axes_are_no_latitudes_whatever_their_names(store, shown, series):
    data = level([1]).assign(pole=((), 0, {"grid_mapping_name": "rotated_latitude_longitude"}))
    data.sst.attrs["grid_mapping"] = "pole"
    upwell.to_upwell(data, store.url(shown))
    assert "needs one longitude" in series("&parameter-name=sst").text
    east, north = np.meshgrid(LON + 3, LAT)
    true = {"east": east, "north": north}
    true = {way: (("lat", "lon"), own, {"units": f"degrees_{way}"}) for way, own in true.items()}
    upwell.to_upwell(data.assign_coords(true), store.url(shown), mode="w")
    assert table(series()).longitude.tolist() == [13]


def test_labels_in_bytes_are_shown_as_their_text(store, shown, series):
    names = np.array([b"cod", "sjø".encode()])
    upwell.to_upwell(level([1]).expand_dims(kind=names), store.url(shown))
    assert [row[0] for row in csv.reader(io.StringIO(series().text))] == ["kind", "cod", "sjø"]
    assert table(series("&kind=cod")).kind.tolist() == ["cod"]


def test_a_mooring_gives_all_its_steps_at_a_place_with_their_times(store, shown, series):
    way = "time", [10.0, 10, 11, 10, 10]
    coords = {"time": pd.date_range("2027-01-01", periods=5), "lon": way, "lat": way}
    upwell.to_upwell(xr.Dataset({"sst": ("time", [1.0, 2, 3, 4, 5])}, coords), store.url(shown))
    store[shown].unpublish(4)
    found = table(series())
    assert found.sst.tolist() == [1, 2, 4]
    assert pd.to_datetime(found.time).dt.day.tolist() == [1, 2, 4]
    assert table(series("&datetime=2027-01-02/..")).sst.tolist() == [2, 4]
    assert series("&datetime=2027-01-03").status_code == 400


def test_a_track_has_only_the_steps_that_show(store, shown, series, drawn):
    way = "time", np.arange(20.0)
    coords = {"time": pd.date_range("2027-01-05", periods=20), "lon": way, "lat": way}
    upwell.to_upwell(xr.Dataset({"sst": way, "bulky": way}, coords), store.url(shown))
    store[shown].unpublish(8)
    assert table(series(at="9 9")).sst.tolist() == [7]
    assert "outside" in series(at="19 19").text
    assert max(values_in(drawn())) == 7
    store[shown].drop(time=slice(2))
    store[f"{shown}/bulky"].drop(time=slice(4))
    assert_array_equal(table(series(at="0 0"))[["sst", "bulky"]], [[2, np.nan]])
    assert [min(values_in(drawn(variable=own))) for own in ("sst", "bulky")] == [2, 4]


@pytest.mark.parametrize("calendar", ["standard", "noleap"])
def test_times_in_float32_days_are_their_whole_hours(store, shown, series, drawn, calendar):
    attrs = {"units": "days since 2027-01-01", "calendar": calendar}
    run = store.create_group(shown)
    run.create_array("time", 0, "f4", dims="time", attrs=attrs)
    for dim in ("lat", "lon"):
        run.create_array(dim, 2, "f4", dims=dim)[:] = [0, 10]
    run.create_array("sst", (0, 2, 2), "f4", dims=("time", "lat", "lon"))
    for hour in range(6):
        run.append({"time": np.float32(5 + hour / 24), "sst": np.full((2, 2), hour)})
    run.drop(time=0)
    got = table(series("&datetime=2027-01-06T01:00/2027-01-06T03:00"))
    assert (got.sst.tolist(), got.time[0]) == ([1, 2, 3], "2027-01-06T01:00:00Z")
    assert values_in(drawn("&time=2027-01-06T01")) == [1]


def test_units_may_say_which_way_is_negative(store, shown, series):
    lon = "lon", LON, {"units": "degrees east (west is negative)"}
    upwell.to_upwell((level([0]) + LON).assign_coords(lon=lon), store.url(shown))
    assert table(series(at="40 20")).sst.tolist() == [40]


def test_a_mooring_may_lie_at_zero(store, shown, series):
    coords = {"time": pd.date_range("2027", periods=30)}
    coords |= dict.fromkeys(("lon", "lat"), ("time", np.zeros(30)))
    upwell.to_upwell(xr.Dataset({"sst": ("time", np.ones(30))}, coords), store.url(shown))
    assert {*table(series(at="0 0")).sst} == {1}


def test_a_range_that_is_left_from_counts_masks_no_floats(store, shown, series):
    (data := level([297.5])).sst.attrs["valid_range"] = np.int8([-127, 127])
    upwell.to_upwell(data, store.url(shown))
    assert table(series()).sst.tolist() == [297.5]


DATES = pd.date_range("2027-01-01", periods=8)


def test_layers_whose_depth_varies_are_labelled_by_their_indices(store, shown, series, get):
    run = store.create_group(shown)
    run.create_array("siglay", (2, 3), "f4", dims=("siglay", "node"))[:] = [[-0.25], [-0.75]]
    for name, cells in {"lon": [1, 2, 3], "lat": [1, 2, 1.5]}.items():
        run.create_array(name, 3, "f4", dims="node")[:] = cells
    run.create_array("temp", (2, 3), "f4", dims=("siglay", "node"))[:] = [[20], [8]]
    found = table(series("&parameter-name=temp", "2 2"))
    assert (found.siglay.tolist(), found.temp.tolist()) == ([0, 1], [20, 8])
    assert table(series("&parameter-name=temp&siglay=1", "2 2")).temp.tolist() == [8]
    assert get(f"/edr/{shown}").json()["dimensions"] == {"siglay": [0, 1]}


@pytest.mark.parametrize("dims", [("time", "time"), ("obs", "obs"), ("lon", "lat")])
def test_a_mooring_in_float32_is_found_at_its_own_place(store, shown, series, dims):
    steps = "obs" if "obs" in dims else "time"
    sizes = {steps: 8} | {dim: 1 for dim in dims if dim != steps}
    places = zip(("lon", "lat"), dims, (-140.1, 5.3), strict=True)
    coords = {name: (dim, np.full(sizes[dim], at, "f4")) for name, dim, at in places}
    sst = [*sizes], np.arange(8.0).reshape([*sizes.values()])
    data = xr.Dataset({"sst": sst}, coords | {"time": (steps, DATES)})
    upwell.to_upwell(data, store.url(shown))
    found = table(series(at="-140.1 5.3"))
    assert found.sst.tolist() == [*range(8)]
    assert pd.to_datetime(found.time).dt.day.tolist() == [*range(1, 9)]
    assert table(series("&datetime=2027-01-07/..", "-140.1 5.3")).sst.tolist() == [6, 7]
    assert "outside" in series(at="-140.2 5.3").text


def test_instruments_at_one_place_are_all_in_its_series(store, shown, series):
    way = "sensor", [10.0, 20, 10]
    coords = {"time": DATES[:2], "sensor": ["top", "far", "deep"], "lon": way, "lat": way}
    data = xr.Dataset({"sst": (("time", "sensor"), [[1.0, 2, 3], [4, 5, 6]])}, coords)
    upwell.to_upwell(data, store.url(shown))
    found = table(series())
    assert (found.sensor.tolist(), found.sst.tolist()) == (["top", "deep"] * 2, [1, 3, 4, 6])
    assert table(series(at="20 20")).sst.tolist() == [2, 5]


def test_moorings_whose_steps_look_like_a_grid_are_refused(store, shown, series):
    dims = "station", "obs"
    coords = {"lon": (dims, [[10.0] * 4, [20] * 4]), "lat": (dims, [[11.0] * 4, [21] * 4])}
    coords["time"] = dims, DATES.values.reshape(2, 4)
    upwell.to_upwell(xr.Dataset({"sst": (dims, np.ones((2, 4)))}, coords), store.url(shown))
    assert "no one series" in series(at="10 11").text


def test_a_scalar_place_is_refused_as_such(store, shown, series):
    upwell.to_upwell(level([1, 2]).sel(lon=10, lat=10), store.url(shown))
    assert "lies at one place" in series("&parameter-name=sst").text


@pytest.mark.parametrize(
    ("lon", "lat", "attrs"),
    [(-999, -999, {"valid_min": -180.0}), (-999, 81, {}), (-279, 81, {"valid_min": -180.0})],
)
def test_a_station_without_a_place_answers_for_none(store, shown, series, drawn, lon, lat, attrs):
    coords = {"lon": ("site", [10.0, 11, lon], attrs), "lat": ("site", [10.0, 11, lat], attrs)}
    upwell.to_upwell(xr.Dataset({"sst": ("site", [1.0, 2, 3])}, coords), store.url(shown))
    assert "outside" in series(at="81 81").text
    assert 3 not in values_in(drawn())


def test_columns_that_were_left_out_are_not_at_zero(store, shown, series):
    data = level([0], lon=np.array([0.0, 0, -2, -1, 0, 1])) + np.arange(6)
    upwell.to_upwell(data, store.url(shown))
    assert table(series(at="0 10")).sst.tolist() == [4]


def test_a_maps_unlimited_rows_are_no_steps(store, shown, series, drawn, tmp_path):
    lon, lat = np.meshgrid(np.arange(0, 40.0, 2), np.arange(0, 24.0, 2))
    places = {"lat": (("y", "x"), lat), "lon": (("y", "x"), lon + lat / 10)}
    data = xr.Dataset({"sst": (("y", "x"), lat)}, places)
    data.to_netcdf(tmp_path / "rows.nc", unlimited_dims=["y"])
    upwell.import_files(tmp_path / "rows.nc", store, shown)
    assert table(series(at="21 10")).sst.tolist() == [10]
    assert values_in(drawn()) == [*range(0, 24, 2)]


@pytest.mark.parametrize(
    ("odd", "dims", "units"),
    [("tau", "time", "hours since analysis"), ("age", "time", "days since 0000-01-01"),
     ("level", (), "m")],
)  # fmt: skip
def test_a_variable_that_xarray_cannot_read_spoils_no_other(store, shown, series, odd, dims, units):
    upwell.to_upwell(level([3]), store.url(shown))
    store[shown].create_array("depths", 2, "f4", dims="level")
    own = store[shown].create_array(odd, (1,) * bool(dims), "f8", dims=dims, attrs={"units": units})
    own[...] = 0
    assert table(series("&parameter-name=sst")).sst.tolist() == [3]


@pytest.mark.parametrize(("dtype", "marker"), [("f4", 1e20), ("i2", -99)])
def test_gdal_is_told_of_a_missing_value(store, shown, get, tmp_path, dtype, marker):
    with netCDF4.Dataset(tmp_path / "land.nc", "w") as file:
        file.createDimension("x", 2)
        file.createVariable("sst", dtype, "x").missing_value = np.array(marker, dtype)
    upwell.import_files(tmp_path / "land.nc", store, shown)
    listed = get(f"/gdal/{shown}.json").json()["refs"]
    assert json.loads(listed["sst/.zarray"])["fill_value"] == np.array(marker, dtype)
