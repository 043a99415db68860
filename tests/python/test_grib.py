"""GRIB files become one dataset, or are refused by name."""

import contextlib
import itertools
import subprocess
import sys
from pathlib import Path

import iris_sample_data
import numpy as np
import pytest
import xarray as xr

import upwell
from upwell._files import grib_source, workers

SHAPE = (3, 4)
GRID = {
    "Ni": 4, "Nj": 3, "iDirectionIncrementInDegrees": 1, "jDirectionIncrementInDegrees": 1,
    "latitudeOfFirstGridPointInDegrees": 2, "latitudeOfLastGridPointInDegrees": 0,
    "longitudeOfFirstGridPointInDegrees": 10, "longitudeOfLastGridPointInDegrees": 13,
    "dataDate": 20270106, "dataTime": 0, "bitsPerValue": 16,
}  # fmt: skip
ALOFT = {"typeOfLevel": "isobaricInhPa"}


def _encode(fields):
    import eccodes

    messages = []
    for cells, keys in fields:
        handle = eccodes.codes_grib_new_from_samples("regular_ll_sfc_grib2")
        base = {"bitsPerValue": 16} if "gridType" in keys else GRID
        for key, value in (base | keys | {"bitmapPresent": 1, "missingValue": -1}).items():
            if "LastGridPoint" not in key or eccodes.codes_is_defined(handle, key):
                eccodes.codes_set(handle, key, value)
        eccodes.codes_set_values(handle, np.nan_to_num(cells, nan=-1).astype(float).ravel())
        messages.append(eccodes.codes_get_message(handle))
    return messages


def encoded(*fields):
    """In another process, since ecCodes loads its libraries for all later ones to find."""
    with workers.processes(1) as pool:
        return pool.submit(_encode, [(np.broadcast_to(c, SHAPE), k) for c, k in fields]).result()


@pytest.fixture
def write(tmp_path):
    def write(name, *fields):
        (tmp_path / name).write_bytes(b"".join(encoded(*fields)))
        return tmp_path / name

    return write


@pytest.fixture
def load(store, name):
    def load(files, **options):
        group = upwell.import_files(files, store, name, workers=1, **options)
        return xr.load_dataset(group, decode_timedelta=True)

    return load


def hours(values):
    return (values.values / np.timedelta64(1, "h")).tolist()


def test_fields_in_any_order_make_a_cube(write, load):
    random = np.random.default_rng(0)
    cube = random.choice([np.nan, *range(9990, 10010)], (2, 2, 3, 2, *SHAPE))
    cube[1, 0, 2, 1] = np.nan
    fields = [
        (
            cube[number, day, step, level],
            {"productDefinitionTemplateNumber": 1, "number": number, "day": 6 + day}
            | {"step": 6 * step, **ALOFT, "level": [500, 850][level]},
        )
        for number, day, step, level in random.permutation([*np.ndindex(cube.shape[:4])]).tolist()
        if (number, day, step, level) != (1, 0, 2, 1)
    ]
    data = load([write(f"part{n}", *fields[n::3]) for n in range(3)], chunks={"longitude": 3})
    assert data.t.dims == ("number", "time", "step", "isobaricInhPa", "latitude", "longitude")
    np.testing.assert_array_equal(data.t.sel(isobaricInhPa=[500, 850]), cube)
    assert data.isobaricInhPa.values.tolist() == [850, 500]
    assert (data.latitude.values.tolist(), data.longitude[-1], data.t.units) == ([2, 1, 0], 13, "K")
    assert hours(data.valid_time - np.datetime64("2027-01-06")) == [[0, 6, 12], [24, 30, 36]]


def test_kinds_that_share_a_name_are_kept_apart(write, load):
    rain = {"productDefinitionTemplateNumber": 8, "shortName": "tp"}
    layer = {"shortName": "r", "typeOfLevel": "heightAboveGroundLayer", "topLevel": 30}
    kinds = [
        {"step": 6},
        {"step": 6, **ALOFT, "level": 500},
        {
            "productDefinitionTemplateNumber": 8,
            "stepType": "max",
            "stepRange": "0-6",
            "parameterNumber": 250,
        },
        {"step": 6, "shortName": "2t"},
        {"step": 6, "shortName": "10u"},
        {"step": 6, "parameterNumber": 250},
        *(rain | {"stepRange": span} for span in ("0-6", "6-12", "0-12")),
        *(layer | {"step": 6, "bottomLevel": bottom} for bottom in (0, 10)),
    ]
    data = load(write("gfs", *enumerate(kinds), (0, kinds[0]))).isel(latitude=0, longitude=0)
    found = {
        name: own.fillna(-1).values.tolist() for name, own in data.items() if "step" in own.dims
    }
    assert found == {
        "t_surface": [0, -1],
        "t_isobaricInhPa": [1, -1],
        "parameter_0_0_250_max": [2, -1],
        "t2m": [3, -1],
        "u10": [4, -1],
        "parameter_0_0_250": [5, -1],
        "tp": [6, 7],
        "tp_total": [6, 8],
        "r": [[9, 10], [-1, -1]],
    }
    assert (data.heightAboveGround, data.heightAboveGround_2) == (2, 10)
    assert data.heightAboveGroundLayer_bottom.values.tolist() == [0, 10]


def test_percentiles_are_not_one_series(write, load):
    low, high = (
        write(f"p{p}", (p, {"productDefinitionTemplateNumber": 6, "percentileValue": p, "step": p}))
        for p in (10, 90)
    )
    assert {*load([low, high])} == {"t_percentileValue10", "t_percentileValue90"}
    load(low, replace=True, dim="step")
    with pytest.raises(ValueError, match="percentileValue90"):
        load(high, append=True)


def _mars(kind):
    return {"edition": 1, "setLocalDefinition": 1, "marsType": kind}


@pytest.mark.parametrize(
    ("kinds", "names"),
    [
        ([_mars(kind) for kind in ("em", "em", "es")], {"t_em", "t_es"}),
        ([_mars(kind) for kind in ("an", "fc", "ea")], {"t", "t_ea"}),
        ([{"typeOfGeneratingProcess": n} for n in (0, 2, 7)], {"t", "t_analysisError"}),
    ],
)
def test_a_spread_or_an_error_is_not_joined_to_its_field(write, load, kinds, names):
    files = [write(f"day{n}", (n, keys | {"day": 6 + n})) for n, keys in enumerate(kinds)]
    assert {*load(files)} == names
    load(files[0], replace=True, dim="time")
    assert load(files[1], append=True).t[:, 0, 0].values.tolist() == [0, 1]
    with pytest.raises(ValueError, match="GRIB_product"):
        load(files[2], append=True)


def test_a_mean_that_names_no_product_takes_means_once_it_does(store, name, write, load):
    kinds = enumerate(("em", "es", "em"))
    mean, spread, later = (write(f"day{n}", (n, _mars(kind) | {"day": 6 + n})) for n, kind in kinds)
    load(mean, dim="time")
    del store[name]["t"].attrs["GRIB_product"]  # As 0.5.0 imported it.
    with pytest.raises(ValueError, match="does not say whether"):
        load(spread, append=True)
    store[name]["t"].attrs["GRIB_product"] = "em"
    assert load(later, append=True).t[:, 0, 0].values.tolist() == [0, 2]


@pytest.mark.parametrize(("kind", "product"), [("em", "em"), ("an", "value")])
def test_a_plain_field_is_appended_only_to_what_says_that_it_is_plain(
    store, name, write, load, kind, product
):
    load(write("first", (1, _mars(kind) | {"day": 6})), dim="time")
    del store[name]["t"].attrs["GRIB_product"]  # As 0.5.0 imported it.
    plain = write("plain", (2, _mars("fc") | {"day": 7}))
    with pytest.raises(ValueError, match=r"GRIB_product 'value'.* does not say whether"):
        load(plain, append=True)
    store[name]["t"].attrs["GRIB_product"] = product
    with pytest.raises(ValueError, match="with em") if kind == "em" else contextlib.nullcontext():
        load(plain, append=True)
    assert store[name]["t"][:, 0, 0].tolist() == ([1] if kind == "em" else [1, 2])


def test_both_sums_of_gfs_are_appended_from_its_first_hours_on(write, load):
    rain = {"productDefinitionTemplateNumber": 8, "shortName": "tp"}
    for sums in ([(6, "0-6"), (6, "0-6")], [(3, "6-9"), (9, "0-9")]):
        file = write(sums[0][1], *((mm, rain | {"stepRange": span}) for mm, span in sums))
        data = load(file, append=True, dim="step").isel(latitude=0, longitude=0)
    found = [data[key].values.tolist() for key in ("tp", "tp_start", "tp_total")]
    assert found == [[6, 3], [0, 6 * 3600], [6, 9]]


def test_any_order_of_points_and_a_message_of_several_fields(tmp_path, load):
    cells = np.arange(12.0).reshape(SHAPE)
    snake = np.where(np.arange(3)[:, None] % 2, cells[:, ::-1], cells)
    first, second, third = encoded(
        (cells.T.reshape(SHAPE), {"jPointsAreConsecutive": 1}),
        (snake + 1, {"alternativeRowScanning": 1, "stepUnits": "m", "step": 30}),
        (cells + 2, {"step": 1}),
    )
    body = first[16:-4] + second[37:]  # Without the second's first two sections.
    both = first[:8] + (16 + len(body)).to_bytes(8) + body
    (tmp_path / "in").write_bytes(b"HTXA85 EGRR\r\n" + both + bytes(9) + third)
    data = load(tmp_path / "in")
    np.testing.assert_array_equal(data.t, [cells, cells + 1, cells + 2])
    assert hours(data.step) == [0, 0.5, 1]


def test_a_real_file_on_a_projection(load):
    data = load(Path(iris_sample_data.path, "polar_stereo.grib2"))
    (field,) = data.values()
    assert field.dims == data.latitude.dims == ("y", "x")
    # cfgrib 0.9.15 gives these.
    found = [own[3, 5].item() for own in (field, data.latitude, data.longitude)]
    assert found == pytest.approx([288.86148, 33.60502, 226.29712])


@pytest.mark.parametrize("dim", ["step", "valid_time"])
def test_files_are_appended_as_they_come(store, name, write, load, dim):
    files = [write(f"f{step}", (step, {"step": step})) for step in range(3)]
    with pytest.raises(ValueError, match="--dim"):
        load(files[0], append=True)
    load(files[0], append=True, dim=dim)
    for file in files[1:]:
        data = load(file, append=True)
    assert data.t.dims[0] == dim
    assert hours(data.valid_time - np.datetime64("2027-01-06")) == data.t[:, 0, 0].values.tolist()
    assert store[name].latest() == 2
    with pytest.raises(ValueError, match="overlap"):
        load(files[2], append=True)
    with pytest.raises(ValueError, match="has the GRIB_typeOfLevel tropopause"):
        load(write("high", (0, {"step": 3, "typeOfLevel": "tropopause"})), append=True)


@pytest.mark.parametrize(
    ("keys", "message"),
    [
        ({}, r"first and .*second have different values of 't'"),
        (
            {
                "step": 1,
                "Ni": 3,
                "Nj": 4,
                "latitudeOfLastGridPointInDegrees": -1,
                "longitudeOfLastGridPointInDegrees": 12,
            },
            r"first and .*second have different grids",
        ),
        ({"productDefinitionTemplateNumber": 1}, r"has members, but none in .*first"),
    ],
)
def test_files_that_do_not_fit_are_named(write, load, keys, message):
    with pytest.raises(ValueError, match=message):
        load([write("first", (1, {})), write("second", (2, keys))])


@pytest.mark.parametrize("edition", [1, 2])
def test_no_field_is_lost_in_silence(tmp_path, load, edition):
    messages = encoded(*((step, {"step": step, "edition": edition}) for step in range(3)))
    whole, starts = b"".join(messages), [*itertools.accumulate(map(len, messages[:2]))]
    cuts = np.random.default_rng(0).integers(4, len(messages[2]), 2)
    spoiled = [whole[: starts[1] + cut] for cut in (2, *cuts)]
    spoiled += [whole[:at] + b"?" + whole[at + 1 :] for at in (*starts, starts[0] - 1)]
    for data in spoiled:
        (tmp_path / "in.grib2").write_bytes(data)
        with pytest.raises(ValueError, match=r"cannot read the GRIB file .*in.grib2"):
            load(tmp_path / "in.grib2")


def test_the_command_takes_the_name_last(store, name, write):
    files = [write(f"gfs.{step}.grib2", (step, {"step": step})) for step in range(2)]
    words = [Path(sys.executable).with_name("upwell"), "import", "--cluster", store.address, *files]
    assert "pass --name" in subprocess.run(words, capture_output=True, text=True).stderr
    subprocess.run([*words, name], check=True)
    assert store[name]["t"].shape == (2, *SHAPE)


def test_it_is_not_joined_with_netcdf(write, load, tmp_path):
    xr.Dataset({"a": 1}).to_netcdf(tmp_path / "a.nc")
    with pytest.raises(ValueError, match=r"a\.nc is not GRIB"):
        load([write("first", (1, {})), tmp_path / "a.nc"])


def surface(kind, top, bottom=None):
    ends = {"First": top} | ({} if bottom is None else {"Second": bottom})
    return {
        f"{key}Of{which}FixedSurface": value
        for which, end in ends.items()
        for key, value in {"type": kind, "scaleFactor": 0, "scaledValue": end}.items()
    }


SPHERE = {"shapeOfTheEarth": 6, "Nx": 4, "Ny": 3}
STEPS = {"DxInMetres": 300_000, "DyInMetres": 200_000}
LAMBERT = {"gridType": "lambert", **SPHERE, **STEPS, "LoVInDegrees": 10, "LaDInDegrees": 40}
LAMBERT |= {"Latin1InDegrees": 40, "Latin2InDegrees": 40}
POLAR = {"gridType": "polar_stereographic", **SPHERE, **STEPS, "LaDInDegrees": 60}
MERCATOR = {"gridType": "mercator", **SPHERE, "DiInMetres": 300_000, "DjInMetres": 200_000}
MERCATOR |= {"LaDInDegrees": 20, "orientationOfTheGrid": 0}
PROJECTIONS = [
    LAMBERT,
    LAMBERT | {"shapeOfTheEarth": 5, "Latin2InDegrees": 60},
    LAMBERT | {"LaDInDegrees": -30, "Latin1InDegrees": -30, "Latin2InDegrees": -10},
    POLAR,
    POLAR | {"projectionCentreFlag": 128, "LaDInDegrees": -60},
    MERCATOR,
    MERCATOR | {"shapeOfTheEarth": 5},
    {"gridType": "rotated_ll", **GRID, "latitudeOfSouthernPoleInDegrees": -90},
]
FLAGS = "iScansNegatively", "jScansPositively", "jPointsAreConsecutive", "alternativeRowScanning"


def corners(first, last):
    return {
        f"{axis}Of{end}GridPointInDegrees": float(angle)
        for end, place in {"First": first, "Last": last}.items()
        for axis, angle in zip(("latitude", "longitude"), place, strict=True)
    }


def places_by_value(data):
    order = np.argsort(data.t.values.ravel())
    return np.stack([data.latitude.values.ravel(), data.longitude.values.ravel() % 360], 1)[order]


@pytest.mark.parametrize("grid", PROJECTIONS)
def test_a_cell_has_its_place_however_the_grid_is_scanned(tmp_path, write, load, grid):
    cells = np.arange(12).reshape(SHAPE)
    plain = grid | {"jScansPositively": 1} | corners((35, 355), (37, 358))
    truth, fields = places_by_value(load(write("plain", (cells, plain)))), []
    for flags in itertools.product((0, 1), repeat=4):
        west, north, by_column, turning = flags
        lines = cells[:: 1 if north else -1, :: -1 if west else 1]
        lines = (lines.T if by_column else lines).copy()
        lines[1::2] = lines[1::2, :: -1 if turning else 1]
        ends = corners(truth[lines[0, 0]], truth[11 - lines[0, 0]])
        fields.append((lines.reshape(SHAPE), grid | dict(zip(FLAGS, flags, strict=True)) | ends))
    for message in encoded(*fields):
        (tmp_path / "in").write_bytes(message)
        found = places_by_value(load(tmp_path / "in", replace=True))
        np.testing.assert_allclose(found, truth, atol=1e-4)


def _reduced(is_turned):
    import eccodes

    message = eccodes.GRIBMessage(eccodes.codes_grib_new_from_samples("reduced_gg_pl_32_grib2"))
    lat, lon, lengths = map(message.get_array, ("latitudes", "longitudes", "pl"))
    if is_turned:
        lat, lon = -lat, -lon % 360
        for key, value in corners((lat[0], 0), (lat[-1], lon[lon > 0].min())).items():
            message.set(key, value, check_values=False)
        message["scanningMode"] = 0b1101_0000
    rows = np.split(lat + lon, lengths.cumsum())
    message.set("bitsPerValue", 24, check_values=False)
    rows = [row[::-1] if is_turned and at % 2 else row for at, row in enumerate(rows)]
    message.set_array("values", np.concatenate(rows))
    return message.get_buffer()


@pytest.mark.parametrize("is_turned", [False, True])
def test_a_reduced_grid_may_be_scanned_in_any_direction(tmp_path, load, is_turned):
    with workers.processes(1) as pool:
        (tmp_path / "in").write_bytes(pool.submit(_reduced, is_turned).result())
    data = load(tmp_path / "in")
    np.testing.assert_allclose(data.t, data.latitude + data.longitude, atol=1e-2)


def test_pressures_keep_their_fractions(write, load):
    data = load(write("in", *((pa, surface(100, pa)) for pa in (96250, 96200, 1250, 150, 40))))
    assert data.isobaricInhPa.values.tolist() == [962.5, 962, 12.5, 1.5]
    assert data.isobaricInPa == 40
    data = load(write("layer", (1, surface(100, 1250, 96250))), replace=True)
    assert (data.isobaricLayer, data.isobaricLayer_bottom) == (12.5, 962.5)


def test_an_append_in_another_order_keeps_each_variables_level(write, load):
    kinds = [ALOFT | {"level": 850, "shortName": "t"}, ALOFT | {"level": 250, "shortName": "u"}]
    for step, own in enumerate([kinds, kinds[::-1]]):
        file = write(f"f{step}", *((step, keys | {"step": step}) for keys in own))
        data = load(file, append=True, dim="step")
    assert (data.isobaricInhPa.values.tolist(), data.isobaricInhPa_2.values.tolist()) == (850, 250)


@pytest.mark.parametrize(
    ("ours", "theirs"),
    [
        (surface(106, 0, 1), surface(106, 0, 2)),
        (surface(100, 85000), surface(100, 50000)),
        (surface(250, 0), surface(251, 0)),
        [{"productDefinitionTemplateNumber": 1, "number": n} for n in (1, 2)],
        [LAMBERT | ALOFT | {"level": 5, "shortName": "u", "uvRelativeToGrid": n} for n in (0, 1)],
    ],
)
def test_only_equal_fields_make_a_series(write, load, ours, theirs):
    files = [write(f"f{n}", (n, k | {"step": n})) for n, k in enumerate([ours, ours, theirs])]
    for file in files[:2]:
        load(file, append=True, dim="step")
    with pytest.raises(ValueError, match="files together"):
        load(files[2], append=True)
    assert sum(own.size for own in load(files, replace=True).values() if own.ndim > 1) == 2 * 3 * 12


def test_the_frame_of_the_winds_does_not_split_a_temperature(write, load):
    for n in range(2):
        file = write(f"f{n}", (n, LAMBERT | {"step": n, "uvRelativeToGrid": n}))
        data = load(file, append=True, dim="step")
    assert data.t[:, 0, 0].values.tolist() == [0, 1]


def test_sums_keep_their_spans_along_valid_time(write, load):
    rain = {"productDefinitionTemplateNumber": 8, "shortName": "tp"}
    for hour in (0, 12):
        sums = ((1, rain | {"hour": hour, "stepRange": span}) for span in ("0-6", "0-12"))
        data = load(write(f"f{hour}", *sums), append=True, dim="valid_time")
    assert data.tp_span.values.tolist() == [6 * 3600, 12 * 3600] * 2


def coded(which, kind, value, digits=0):
    keys = {"type": kind, "scaleFactor": digits, "scaledValue": value}
    return {f"{key}Of{which}FixedSurface": own for key, own in keys.items()}


@pytest.mark.parametrize(
    ("keys", "level", "units"),
    [
        (coded("First", 100, 50000) | coded("Second", 100, 100000), 500, "hPa"),
        (coded("First", 109, 2, 6), 2000, "1e-09 K m2 kg-1 s-1"),
        (coded("First", 103, 25, 1), 2.5, "m"),
    ],
)
def test_levels_have_the_units_that_they_count(write, load, keys, level, units):
    data = load(write("a.grib2", (1, keys)))
    (field,) = (own for own in data.values() if "GRIB_typeOfLevel" in own.attrs)
    assert (data[field.GRIB_typeOfLevel], data[field.GRIB_typeOfLevel].units) == (level, units)


def test_depths_are_no_layers(write, load, store, name):
    def depths(step):
        fields = [(1, coded("First", 160, mm, 3) | {"step": step}) for mm in (494, 1541)]
        return load(write(f"{step}.grib2", *fields), append=True, dim="step")

    assert "depthBelowSea_bottom" not in depths(0).variables
    old = store[name].create_array("depthBelowSea_bottom", 2, "f8", dims="depthBelowSea")
    old[:] = [0, 2]  # As 0.5.0 stored them.
    assert hours(depths(3).step) == [0, 3]


def span_of(unit, start, length_unit, length):
    return {
        "dataDate": 20270101, "productDefinitionTemplateNumber": 8,
        "typeOfStatisticalProcessing": 0, "indicatorOfUnitOfTimeRange": unit, "forecastTime": start,
        "indicatorOfUnitForTimeRange": length_unit, "lengthOfTimeRange": length,
    }  # fmt: skip


@pytest.mark.parametrize(
    ("keys", "end"),
    [
        (span_of(3, 8, 3, 1), "2027-10-01"),
        (span_of(1, 31 * 24, 3, 1), "2027-03-01"),
        (span_of(4, 2, 2, 3), "2029-01-04"),
        ({"dataDate": 20270131, "indicatorOfUnitOfTimeRange": 3, "forecastTime": 1}, "2027-02-28"),
        ({"edition": 1, "unitOfTimeRange": 3, "P1": 2}, "2027-03-06"),
        ({"edition": 1, "timeRangeIndicator": 3, "unitOfTimeRange": 3, "P2": 2}, "2027-03-06"),
    ],
)
def test_months_and_years_are_those_of_the_calendar(write, load, keys, end):
    assert load(write("a.grib2", (1, keys))).valid_time == np.datetime64(end)


def ending(month, day):
    parts = {"year": 2027, "month": month, "day": day, "hour": 0}
    return {f"{key}OfEndOfOverallTimeInterval": value for key, value in parts.items()}


VERIFYING = {"significanceOfReferenceTime": 2}
OLD = {"edition": 1, "deleteLocalDefinition": 1, "centre": 7}


@pytest.mark.parametrize(
    ("keys", "start", "end"),
    [
        (VERIFYING | {"forecastTime": 24}, "2027-01-05", "2027-01-06"),
        (
            VERIFYING | {"indicatorOfUnitOfTimeRange": 3, "forecastTime": 2},
            "2026-11-06",
            "2027-01-06",
        ),
        (VERIFYING | span_of(2, 1, 2, 2) | ending(1, 1), "2026-12-29", "2027-01-01"),
        (VERIFYING | span_of(2, 1, 2, 2) | ending(1, 3), "2026-12-31", "2027-01-03"),
        (span_of(2, 1, 2, 2) | {"typeOfTimeIncrement": 1}, "2027-01-01", "2027-01-04"),
        (span_of(2, 5, 2, 2) | {"typeOfTimeIncrement": 3}, "2027-01-01", "2027-01-06"),
        ({"significanceOfReferenceTime": 3}, "2027-01-06", "2027-01-06"),
        (OLD | {"unitOfTimeRange": 5, "P1": 1}, "2027-01-06", "2037-01-06"),
        (OLD | {"unitOfTimeRange": 4, "P1": 2}, "2027-01-06", "2029-01-06"),
        (OLD | {"unitOfTimeRange": 13, "P1": 2}, "2027-01-06", "2027-01-06T00:30"),
        (OLD | {"timeRangeIndicator": 10, "P1": 1, "P2": 8}, "2027-01-06", "2027-01-17"),
    ],
)
def test_times_follow_the_tables_of_the_standard(write, load, keys, start, end):
    data = load(write("a.grib2", (1, keys)))
    assert (data.time, data.valid_time) == (np.datetime64(start), np.datetime64(end))


@pytest.mark.parametrize(
    ("keys", "cause"),
    [
        ({"significanceOfReferenceTime": 4}, "significanceOfReferenceTime 4"),
        (VERIFYING | span_of(2, 1, 2, 2) | ending(1, 4), "verifying time"),
        (OLD | {"timeRangeIndicator": 7}, "timeRangeIndicator 7"),
        (OLD | {"timeRangeIndicator": 119}, "timeRangeIndicator 119"),
    ],
)
def test_times_that_are_not_known_are_refused(write, load, keys, cause):
    with pytest.raises(ValueError, match=rf"a\.grib2.*{cause}"):
        load(write("a.grib2", (1, keys)))


COUNTS = np.array([0, 1, 2**24 + 1, np.nan])


@pytest.mark.parametrize(
    ("cells", "keys", "dtype"),
    [
        (COUNTS, {"bitsPerValue": 25}, "f8"),
        (2**24 + np.arange(4), {"edition": 1}, "f8"),
        (2**24 + np.arange(4), {}, "f8"),
        (np.arange(4) / 10, {"packingType": "grid_ieee", "precision": 2}, "f8"),
        (np.arange(4) / 8, {"packingType": "grid_ieee", "precision": 2}, "f4"),
        (np.arange(4) + 9990, {"bitsPerValue": 32}, "f4"),
    ],
)
def test_values_are_float32_only_if_that_holds_them(write, load, cells, keys, dtype):
    data = load(write("a.grib2", (cells, keys)))
    assert data.t.dtype == dtype
    np.testing.assert_array_equal(data.t[0], cells)


def test_an_append_widens_for_a_field_that_needs_it(write, load):
    rows = [np.arange(4), COUNTS, np.arange(4)]
    for step, cells in enumerate(rows):
        file = write(f"f{step}", (cells, {"step": step, "bitsPerValue": 25}))
        data = load(file, append=True, dim="step")
    np.testing.assert_array_equal(data.t[:, 0], rows)


def test_a_member_takes_no_field_of_the_other_sign_or_of_no_member(write, load):
    plain = {"deleteLocalDefinition": 1, "centre": 7}
    member = plain | {"productDefinitionTemplateNumber": 1, "perturbationNumber": 3}
    negative, positive = (member | {"typeOfEnsembleForecast": kind} for kind in (2, 3))
    first = write("first.grib2", (1, negative))
    load(first, append=True, dim="step")
    for keys in plain, positive:
        other = write("other.grib2", (2, keys | {"step": 3}))
        with pytest.raises(ValueError, match="but is stored with"):
            load(other, append=True)
        with pytest.raises(ValueError, match="apart"):
            load([first, other], replace=True)
    assert hours(load(write("b.grib2", (2, negative | {"step": 3})), append=True).step) == [0, 3]


def _encode_spectra(day):
    import eccodes

    messages = []
    for direction, frequency in itertools.product((1, 2, 3), (1, 2)):
        handle = eccodes.codes_grib_new_from_samples("regular_ll_sfc_grib1")
        keys = {
            "setLocalDefinition": 1, "localDefinitionNumber": 13, "stream": "wave",
            "paramId": 140251, "numberOfDirections": 3, "numberOfFrequencies": 2,
            "directionScalingFactor": 1, "frequencyScalingFactor": 1000,
            "scaledDirections": [60, 180, 300], "scaledFrequencies": [35, 38],
            "directionNumber": direction, "frequencyNumber": frequency, "dataDate": 20270100 + day,
        }  # fmt: skip
        for key, value in keys.items():
            put = eccodes.codes_set_array if isinstance(value, list) else eccodes.codes_set
            put(handle, key, value)
        cells = np.full(eccodes.codes_get_size(handle, "values"), 10.0 * direction + frequency)
        eccodes.codes_set_values(handle, cells)
        messages.append(eccodes.codes_get_message(handle))
    return b"".join(messages)


@pytest.mark.parametrize("was_split", [False, True])
def test_a_spectrum_is_one_variable_unless_an_older_release_split_it(load, tmp_path, was_split):
    with workers.processes(1) as pool:
        for day in (1, 2):
            (tmp_path / f"{day}.grib").write_bytes(pool.submit(_encode_spectra, day).result())
    with pytest.MonkeyPatch.context() as patch:
        if was_split:
            real = grib_source._by_name
            patch.setattr(grib_source, "_by_name", lambda f: real([*map(grib_source._split, f)]))
        load(tmp_path / "1.grib", dim="time", append=True)
    data = load(tmp_path / "2.grib", dim="time", append=True).isel(latitude=0, longitude=0)
    if was_split:
        assert data["d2fd_directionNumber3_frequencyNumber2"].values.tolist() == [32, 32]
    else:
        assert data.d2fd.dims == ("time", "directionNumber", "frequencyNumber")
        assert data.d2fd.values.tolist() == [[[11, 12], [21, 22], [31, 32]]] * 2
