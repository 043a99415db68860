"""Every value of every file is in a series under its own labels, or the files are refused."""

import itertools
import os

import netCDF4
import numpy as np
import pytest
import xarray as xr
from files.test_file_meanings import _in_own_folder, attach, join, store  # noqa: F401

import upwell

# ruff: noqa: F811

pytestmark = pytest.mark.filterwarnings("ignore")

SEEDS = int(os.environ.get("UPWELL_SERIES_SEEDS", "4"))
DAYS = {"units": "days since 2027-01-01"}
LABELS = ("time", "station_id", "profile_time", "lat", "lon", "band")


def write(path, variables, unlimited=("time",), **sizes):
    """A variable is its dimensions, cells and attributes. Each group has its own unlimited ones."""
    with netCDF4.Dataset(path, "w") as file:
        for dim, length in sizes.items():
            file.createDimension(dim, length)
        for name, (dims, cells, *attrs) in variables.items():
            at, _, name = name.rpartition("/")
            group, cells = file.createGroup(at) if at else file, np.asarray(cells)
            for dim, length in zip(dims.split(), cells.shape, strict=True):
                if dim not in group.dimensions:
                    group.createDimension(dim, None if dim in unlimited else length)
            variable = group.createVariable(name, cells.dtype, dims.split())
            variable.setncatts(dict(*attrs))
            if cells.size:
                variable[tuple(map(slice, cells.shape)) or ...] = cells
    return path


def stored(group, at=""):
    found = {}
    for name in group:
        if isinstance(own := group[name], upwell.Group):
            found |= stored(own, f"{at}{name}/")
        else:
            found[at + name] = " ".join(own.dims), own[...], dict(own.attrs)
    return found


def labels_at(variables, group, dim, index):
    """As a reader that follows CF finds them."""
    found = set()
    for path, (dims, cells, *attrs) in variables.items():
        if path.rpartition("/")[0] != group:
            continue
        attrs, name = dict(*attrs), path.rpartition("/")[2]
        if attrs.get("sample_dimension") == dim:
            row = int(np.searchsorted(np.cumsum(cells), index, side="right"))
            found |= labels_at(variables, group, dims, row) if row < len(cells) else {"no row"}
        elif dims == dim and "instance_dimension" in attrs:
            found |= labels_at(variables, group, attrs["instance_dimension"], cells[index])
        elif dims == dim and "compress" in attrs:
            axes = attrs["compress"].split()
            places = np.unravel_index(cells[index], [len(variables[axis][1]) for axis in axes])
            for axis, place in zip(axes, places, strict=True):
                found |= labels_at(variables, group, axis, place)
        elif dims == dim and name in LABELS:
            found.add((name, float(cells[index])))
    return found


def facts(variables):
    """Each value with its labels. One that lacks the time of its group holds for every step."""
    found = set()
    for path, (dims, cells, *_) in variables.items():
        group, _, name = path.rpartition("/")
        if not name.startswith("value"):
            continue
        time = variables.get(f"{group}/time".lstrip("/"), [""])
        is_static = time[0] == "time" and "time" not in dims.split()
        steps = [{("time", at)} for at in np.ravel(time[1]).tolist()] if is_static else []
        for index, value in np.ndenumerate(cells):
            pairs = zip(dims.split(), index, strict=True)
            labels = set().union(*(labels_at(variables, group, *pair) for pair in pairs))
            found |= {(path, value.item(), frozenset(labels | own)) for own in steps or [set()]}
    return found


class Maker:
    """Each method gives one file's variables, and its unlimited dimensions."""

    def __init__(self, rng):
        self.rng, self.clock, self.values = rng, itertools.count(), itertools.count(1000)
        self.variety = rng.choice([0, 0.5])  # How often a file departs from the others.
        self.along = rng.integers(2)

    def either(self, usual, *others):
        is_usual = self.rng.random() >= self.variety
        return usual if is_usual else others[self.rng.integers(len(others))]

    def times(self, dim, count):
        return dim, np.fromiter(self.clock, float, count), DAYS

    def new(self, dims, *shape):
        return dims, np.fromiter(self.values, float, int(np.prod(shape))).reshape(shape)

    def stations(self):
        ids = self.either([7, 8], [8, 7], [7, 9])
        return {"station_id": ("station", np.int32(ids), {"cf_role": "timeseries_id"})}

    def contiguous(self):
        rows = self.either([2, 2], [1, 3], [4, 0])
        return self.stations() | {
            "row_size": ("station", np.int32(rows), {"sample_dimension": "obs"}),
            "time": self.times("obs", 4),
            "value": self.new("obs", 4),
        }, [["obs", "station"][self.along]]

    def indexed(self):
        count = self.rng.integers(4)
        owners = self.rng.integers(2, size=count, dtype="i4")
        return self.stations() | {
            "owner": ("obs", owners, {"instance_dimension": "station"}),
            "time": self.times("obs", count),
            "value": self.new("obs", count),
        }, [self.either("obs", "station")]

    def orthogonal(self):
        return self.stations() | {
            "time": self.times("time", 2),
            "value": self.new("station time", 2, 2),
        }, ["time"]

    def incomplete(self):
        count = self.either(2, 0, 3)
        return self.stations() | {
            "value_time": self.new("station obs", 2, count),
            "value": self.new("station obs", 2, count),
        }, [["obs", "station"][self.along]]

    def profiles_at_stations(self):
        return self.stations() | {
            "owner": ("profile", np.int32([1, 0]), {"instance_dimension": "station"}),
            "row_size": ("profile", np.int32([1, 2]), {"sample_dimension": "obs"}),
            "profile_time": self.times("profile", 2),
            "value": self.new("obs", 3),
        }, [["profile", "obs"][self.along]]

    def ragged_at_each_step(self):
        rows = self.either([1, 2], [2, 1])
        return {
            "station_id": ("station", np.int32([7, 8])),
            "row_size": ("station", np.int32(rows), {"sample_dimension": "obs"}),
            "time": self.times("time", 2),
            "value": self.new("time obs", 2, 3),
        }, ["time"]

    def gathered(self):
        points, axes = self.either([0, 3], [1, 2]), self.either("lat lon", "lon lat")
        return {
            "lat": ("lat", [1.0, 2]),
            "lon": ("lon", [3.0, 4, 5]),
            ["point", "land"][self.along]: ("point", np.int32(points), {"compress": axes}),
            "time": self.times("time", 1),
            "value": self.new("time point", 1, 2),
        }, ["time"]

    def groups(self):
        variables = {}
        for group in ("events", "sensor"):
            count = self.either(2, 0, 1, 3)
            variables |= {
                f"{group}/time": self.times("time", count),
                f"{group}/value": self.new("time", count),
                f"{group}/value_gain": self.new("") if self.along or group == "sensor" else ("", 1),
            }
        return variables, ["time"]

    def two_unlimited(self):
        count, bands = self.either(2, 0, 1), self.either(2, 0, 3)
        return {
            "time": self.times("time", count),
            "band": ("band", np.arange(bands) + self.either(0, 5)),
            "value": self.new("band time", bands, count),
            "value_of_band": self.either(("band", np.ones(bands)), self.new("band", bands)),
        }, ["time", "band"]

    def history(self):
        """As Argo's files have it. No time labels the unlimited dimension."""
        count = self.rng.integers(self.variety == 0, 3)
        return {
            "value_time": self.times("profile", 1),
            "value": self.new("profile level", 1, 3),
            "value_before": self.new("history profile", count, 1),
        }, ["history"]


NEVER_JOINED = ["contiguous", "profiles_at_stations"]
JOINED = [
    "orthogonal",
    "incomplete",
    "indexed",
    "ragged_at_each_step",
    "gathered",
    "groups",
    "two_unlimited",
    "history",
]


@pytest.mark.parametrize("kind", NEVER_JOINED + JOINED)
def test_every_value_comes_back_under_its_labels_or_is_refused(store, name, join, kind, tmp_path):
    for seed in range(SEEDS):
        maker = Maker(np.random.default_rng([seed, len(kind)]))
        given = [getattr(maker, kind)() for _ in range(3)]
        files = [write(tmp_path / f"{seed}-{n}.nc", *own) for n, own in enumerate(given)]
        try:
            series = facts(stored(join(files)))
        except ValueError as error:
            needs_copy = "import it instead" in str(error)
            assert maker.variety or kind in NEVER_JOINED or needs_copy, (seed, error)
        else:
            expected = set().union(*(facts(variables) for variables, _ in given))
            # What a file without steps shares with the others has their times.
            timeless = {(p, v, frozenset(x for x in at if x[0] != "time")) for p, v, at in series}
            assert expected - timeless == series - timeless, seed
            assert expected <= series | timeless, seed
        if name in store:
            store.delete(name)


def test_a_file_without_steps_is_refused_if_it_has_values_of_its_own(join):
    files = [
        write(f"{n}.nc", {"temp": ("level", [n]), "before": ("history", [1] * count)}, ["history"])
        for n, count in enumerate([2, 0, 1])
    ]
    with pytest.raises(ValueError, match=r"1\.nc has no steps along 'history'.*'temp'"):
        join(files)


def two_groups(day, events):
    return {
        "events/time": ("time", day + np.arange(events) / 8, DAYS),
        "sensor/time": ("time", [day, day + 0.5], DAYS),
    }


def test_a_value_without_a_group_of_steps_is_refused(join):
    files = [write(f"{n}.nc", two_groups(n, 1 + 2 * n) | {"gain": ("", n)}) for n in range(2)]
    with pytest.raises(ValueError, match=r"'gain'.*unclear for which steps"):
        join(files)


def test_stations_keep_their_order(join):
    files = [
        write(
            f"{n}.nc",
            {"time": ("time", [n], DAYS), "id": ("station", ids, {"cf_role": "timeseries_id"})},
        )
        for n, ids in enumerate([[7, 8], [8, 7]])
    ]
    with pytest.raises(ValueError, match=r"'id' does not lie along 'time', yet differs"):
        join(files)


def test_a_group_may_have_no_steps_in_a_file(load):
    group = load([write(f"{n}.nc", two_groups(n, count)) for n, count in enumerate([1, 0, 1])])
    assert group["sensor/time"][:].tolist() == [0, 0.5, 1, 1.5, 2, 2.5]
    assert group["events/time"][:].tolist() == [0, 2]


def test_a_variable_that_has_the_steps_twice_is_refused(load):
    files = [
        write(f"{n}.nc", {"time": ("time", [n], DAYS), "cov": ("time time", [[n]])}, [])
        for n in range(2)
    ]
    with pytest.raises(ValueError, match="twice"):
        load(files)


def test_gathered_points_need_one_grid_even_if_it_has_no_coordinates(load):
    land = {"land": ("land", np.int32([1, 4]), {"compress": "y x"})}
    files = [
        write(f"{n}.nc", land | {"time": ("time", [n], DAYS)}, y=2 + n, x=3 - n) for n in range(2)
    ]
    with pytest.raises(ValueError, match="'land' holds indices"):
        load(files)


@pytest.mark.parametrize("dim", ["node", "shape"])
def test_geometries_are_not_joined_along_their_nodes_or_shapes(load, dim):
    shapes = {
        "geometry": ("", 0, {"node_coordinates": "x", "node_count": "count"}),
        "count": ("shape", [1, 2]),
    }
    files = [write(f"{n}.nc", shapes | {"x": ("node", np.arange(3) + n)}) for n in range(2)]
    with pytest.raises(ValueError, match="'count' divides"):
        load(files, dim=dim)


def gauges(day):
    rows = "station", [2, 2], {"sample_dimension": "obs"}
    return xr.Dataset({"row_size": rows, "level": ("obs", np.arange(4.0) + day)})


@pytest.mark.parametrize("mode", [None, "a-"])
def test_xarray_does_not_append_to_a_contiguous_ragged_array(store, name, mode):
    upwell.to_upwell(gauges(0), store.url(name), append_dim="obs")
    with pytest.raises(ValueError, match="ragged"):
        upwell.to_upwell(gauges(1), store.url(name), append_dim="obs", mode=mode)
    assert store[name].sizes["obs"] == 4


@pytest.mark.parametrize("dim", ["obs", "station"])
def test_an_export_does_not_cut_a_contiguous_ragged_array(store, name, dim):
    upwell.to_upwell(gauges(0), store.url(name))
    with pytest.raises(ValueError, match="ragged"):
        upwell.export_files(store[name], "cut.nc", select={dim: slice(1, None)})
    upwell.export_files(store[name], "all.nc", select={dim: slice(0, None)})
    assert xr.load_dataset("all.nc").identical(gauges(0))
