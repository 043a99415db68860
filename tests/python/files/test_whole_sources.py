"""No part of a source is left out, stored twice or given another's labels in silence."""

import shutil

import numpy as np
import pytest
import xarray as xr

import upwell
from upwell._files import recoding

pytestmark = pytest.mark.filterwarnings("ignore")
DATA = xr.Dataset({"a": ("x", [1.0]), "b": ("x", [2.0])})


@pytest.fixture
def load(store, name):
    return lambda files, **options: upwell.import_files(files, store, name, workers=1, **options)


@pytest.mark.parametrize("zipped", ["b.zarr", "b"])
def test_a_zipped_store_in_a_folder_is_named(load, tmp_path, zipped):
    DATA.to_zarr(first := tmp_path / "in/a.zarr")
    (logs := tmp_path / "logs").mkdir()
    shutil.make_archive(tmp_path / "in/logs", "zip", logs)
    load(first.parent)
    shutil.make_archive(tmp_path / "in" / zipped, "zip", first)
    with pytest.raises(ValueError, match=rf"zipped store .*/{zipped}\.zip"):
        load(first.parent, replace=True)


def test_a_runs_folder_may_have_a_broken_link_beside_its_files(store, name, tmp_path):
    DATA.to_netcdf(tmp_path / "a.nc")
    (tmp_path / "nemo.exe").symlink_to(tmp_path / "unmounted")
    assert "a" in upwell.import_files(tmp_path, store, name, workers=1)


def test_a_broken_link_is_named(tmp_path):
    DATA.to_zarr(store := tmp_path / "a.zarr", consolidated=False)
    shutil.rmtree(store / "b")
    (years := tmp_path / "years").joinpath("2026").mkdir(parents=True)
    DATA.to_netcdf(years / "2026/a.nc")
    for link in (store / "b", years / "2027"):
        link.symlink_to(tmp_path / "unmounted")
    with upwell.local_cluster(nodes=1, sources=str(tmp_path)) as cluster:
        with pytest.raises(ValueError, match=r"a\.zarr/b is a link"):
            upwell.attach_files(store, cluster, "d", workers=1)
        assert list(upwell.attach_files(store, cluster, "d", workers=1, skip=["b"])) == ["a"]
        for call in (upwell.attach_files, upwell.import_files):
            with pytest.raises(ValueError, match="2027 is a broken link"):
                call(years, cluster, "e", workers=1)


@pytest.fixture
def write(tmp_path):
    def write(day, hours, name="v", clock="time", dtype="f4", **attrs):
        days = (np.array(hours) / 24).astype(dtype)
        time = "time", days, {"units": f"days since 2027-01-{day:02}"}
        data = xr.Dataset({name: ("time", np.array(hours, float), attrs)}, {clock: time})
        data.to_netcdf(file := tmp_path / f"{name}-{day}-{hours[0]}.nc", unlimited_dims=["time"])
        return file

    return write


@pytest.mark.parametrize("hour", [1, 2])
def test_an_hour_that_two_files_count_from_their_own_days_is_one_time(load, write, hour):
    first, again = write(1, [120, 120 + hour]), write(6, [hour, 3])
    with pytest.raises(ValueError, match="overlap"):
        load([first, again])
    load(first)
    with pytest.raises(ValueError, match="overlap"):
        load(again, append=True)
    load([write(2, [0, 1]), first], replace=True)  # The stored times are no float32 any more.
    for dtype in ("f4", "f8"):
        with pytest.raises(ValueError, match="overlap"):
            load(write(6, [hour, 3], dtype=dtype), append=True)
    assert load(write(6, [3, 4]), append=True)["v"][-3:].tolist() == [120 + hour, 3, 4]


def test_variables_stand_side_by_side_only_under_the_same_dates(load, write):
    first = write(1, [120, 121])
    with pytest.raises(ValueError, match="'time' and 'ocean_time'"):
        load([first, write(7, [0, 1], "w", "ocean_time")])
    assert "w" in load([first, write(6, [0, 1], "w", "ocean_time")])


@pytest.mark.parametrize(
    ("key", "stored", "alike", "other"),
    [
        ("standard_name", "air_temperature", "unknown", "dew_point_temperature"),
        ("cell_methods", "area: time: mean", "time: mean (interval: 1 h)", "time: area: maximum"),
    ],
)
def test_a_series_is_of_one_quantity(load, write, key, stored, alike, other):
    files = [write(1, [at], **{key: text}) for at, text in enumerate([stored, alike, other])]
    with pytest.raises(ValueError, match=other.split()[-1]):
        load(files)
    load(files[:2])
    with pytest.raises(ValueError, match=other.split()[-1]):
        load(files[2], append=True)


def test_any_text_may_be_given_as_cell_methods():
    random, words = np.random.default_rng(0), ["time", "t", ":", " ", "(", ")", "mean", "\n", "é"]
    for _ in range(2000):
        text = "".join(random.choice(words, random.integers(12)))
        assert all(word in text for word in recoding._methods({"cell_methods": text}, "t"))
