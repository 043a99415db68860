"""NEMO's files of single ranks become the whole grid, or are refused by name."""

import itertools

import netCDF4
import numpy as np
import pytest
import xarray as xr

import upwell

NY, NX = 9, 14


def whole_grid(day=0):
    random = np.random.default_rng(day)
    return xr.Dataset(
        {
            "sst": (("time_counter", "y", "x"), random.random((2, NY, NX), "f4")),
            "mask": (("y", "x"), np.ones((NY, NX), "i1")),
            "turned": (("x", "y"), np.arange(NX * NY, dtype="f8").reshape(NX, NY)),
            "depth": ("z", [5.0, 15.0]),
            "x": np.arange(NX) / 4,
            "time_counter": ("time_counter", [day, day + 0.5], {"units": "days since 2027-01-01"}),
        },
        attrs={"title": "ocean"},
    )


def write_ranks(folder, data, ys=(0, 4, NY), xs=(0, 5, 9, NX), halo=0, land=()):
    """`land` numbers the tiles that get no rank. In `data` they become fill."""
    tiles = list(itertools.product(itertools.pairwise(ys), itertools.pairwise(xs)))
    for y, x in (tiles[number] for number in land):
        for name, fill in {"sst": np.nan, "turned": np.nan, "mask": 0}.items():
            data[name][{"y": slice(*y), "x": slice(*x)}] = fill
    tiles, files = [tile for number, tile in enumerate(tiles) if number not in land], []
    for rank, (y, x) in enumerate(tiles):
        start, stop = np.transpose([x, y])
        first, last = np.maximum(start - halo, 0), np.minimum(stop + halo, [NX, NY])
        files.append(folder / f"day{data.time_counter.values[0]:.0f}_{rank:04}.nc")
        data.isel(x=slice(first[0], last[0]), y=slice(first[1], last[1])).to_netcdf(
            files[-1], unlimited_dims=["time_counter"], encoding={"sst": {"_FillValue": 1e20}}
        )
        with netCDF4.Dataset(files[-1], "a") as file:
            for key, value in {
                "number_total": len(tiles),
                "number": rank,
                "dimensions_ids": [1 + list(file.dimensions).index(dim) for dim in "xy"],
                "size_global": [NX, NY],
                "size_local": last - first,
                "position_first": first + 1,
                "position_last": last,
                "halo_size_start": start - first,
                "halo_size_end": last - stop,
            }.items():
                file.setncattr(f"DOMAIN_{key}", np.int32(value))
    return files


def check(group, expected):
    xr.testing.assert_identical(xr.load_dataset(group), xr.decode_cf(expected))


@pytest.mark.parametrize("dim", [None, "x", "y"])
def test_tiles_become_the_whole_grid_whatever_dim_says(store, name, tmp_path, dim):
    files = write_ranks(tmp_path, data := whole_grid(), ys=(0, 3, 6, NY), xs=(0, 7, NX))
    check(upwell.import_files(files, store, name, dim=dim, skip="x"), data.drop_vars("x"))


@pytest.mark.parametrize("seed", range(4))
def test_any_tiles_with_halos_and_land_make_a_series(store, name, tmp_path, seed):
    random = np.random.default_rng(seed)
    ys, xs = ([0, *sorted(random.choice(range(1, n), 2, replace=False)), n] for n in (NY, NX))
    layout = {"ys": ys, "xs": xs, "halo": seed % 3, "land": random.choice(9, 2)}
    days = [whole_grid(day) for day in range(3)]
    files = [write_ranks(tmp_path, day, **layout) for day in days]
    shuffled = random.permutation(files[0] + files[1])
    upwell.import_files(shuffled, store, name, chunks={"x": 4}, workers=2)
    group = upwell.import_files(files[2], store, name, append=True, workers=2)
    check(group, xr.concat(days, "time_counter", data_vars="minimal", compat="equals"))


@pytest.mark.parametrize(
    ("spoil", "message"),
    [
        (lambda f: f.setncattr("DOMAIN_position_first", [5, 1]), "overlap"),
        (lambda f: f.setncattr("DOMAIN_position_first", [12, 1]), "do not fit its dimension 'x'"),
        (lambda f: f.setncattr("DOMAIN_position_first", "here"), "do not say where"),
        (lambda f: f.setncattr("DOMAIN_dimensions_ids", [1, 99]), "do not say where"),
        (lambda f: f.setncattr("DOMAIN_halo_size_end", [9, 9, 9]), "do not say where"),
        (lambda f: f.setncattr("DOMAIN_size_global", [NX + 1, NY]), "no tiles of one grid"),
        (lambda f: f.setncattr("DOMAIN_number_total", 7), "numbers of ranks"),
        (lambda f: f["sst"].setncattr("units", "K"), "'sst' has another"),
        (lambda f: f["time_counter"].__setitem__(1, 9), "'time_counter' differs"),
    ],
)
def test_a_file_that_does_not_fit_is_named(store, name, tmp_path, spoil, message):
    files = write_ranks(tmp_path, whole_grid())
    with netCDF4.Dataset(files[1], "a") as file:
        spoil(file)
    with pytest.raises(ValueError, match=f"day0_0001.nc.*{message}"):
        upwell.import_files(files, store, name, workers=1)
    assert name not in store


def test_ranks_must_agree_on_a_coordinate_that_they_share(store, name, tmp_path):
    files = write_ranks(tmp_path, whole_grid())
    with netCDF4.Dataset(files[4], "a") as file:
        file["x"][0] = -1
    with pytest.raises(OSError, match=r"day0_0004.nc and another rank"):
        upwell.import_files(files, store, name, workers=1)
    assert name not in store
    store.delete(".staging")


def test_a_lost_file_is_not_taken_for_land(store, name, tmp_path):
    files = write_ranks(tmp_path, whole_grid())
    with pytest.raises(ValueError, match="one of 6 ranks, but 5 files"):
        upwell.import_files(files[1:], store, name, workers=1)


def test_one_rank_is_imported_as_it_is_and_takes_no_other(store, name, tmp_path):
    files = write_ranks(tmp_path, whole_grid())
    assert upwell.import_files(files[0], store, name, workers=1)["sst"].shape == (2, 4, 5)
    with pytest.raises(ValueError, match=r"the dataset and .*day0_0001.nc are tiles of different"):
        upwell.import_files(files[1], store, name, append=True, dim="x", workers=1)


def test_tiles_are_not_attached_as_a_strip(tmp_path):
    files = write_ranks(tmp_path, whole_grid())
    with (
        upwell.local_cluster(nodes=1, sources=str(tmp_path)) as cluster,
        pytest.raises(ValueError, match="tiles of different ranks; import"),
    ):
        upwell.attach_files(files[:3], cluster, "ocean", dim="x")


def test_the_grid_masks_just_the_cells_that_its_tiles_did(store, name, tmp_path):
    files = write_ranks(tmp_path, data := whole_grid())
    for file in files:
        with netCDF4.Dataset(file, "a") as tile:
            cells = tile["turned"][:]
            tile["turned"].setncatts({"valid_min": cells.min(), "valid_max": cells.max() - 1})
            data["turned"] = data.turned.where(data.turned != cells.max())
    upwell.export_files(upwell.import_files(files, store, name), tmp_path / "whole.nc")
    with netCDF4.Dataset(tmp_path / "whole.nc") as whole:
        np.testing.assert_array_equal(whole["turned"][:].filled(np.nan), data.turned)


@pytest.mark.parametrize("names", [{}, {"x": "a", "y": "b"}])
def test_square_tiles_whose_dimensions_were_reordered_keep_their_places(
    store, name, tmp_path, names
):
    data = whole_grid()[["sst"]].isel(y=slice(8), x=slice(8)).drop_vars("x")
    for file in (files := write_ranks(tmp_path, data, ys=(0, 4, 8), xs=(0, 4, 8))):
        with netCDF4.Dataset(file, "a") as tile:
            tile.DOMAIN_size_global = [8, 8]
            tile.DOMAIN_dimensions_ids = tile.DOMAIN_dimensions_ids[::-1]
            for pair in names.items():
                tile.renameDimension(*pair)
    check(upwell.import_files(files, store, name), data.rename(names))


def test_no_halo_is_kept_beside_an_edge_of_land(store, name, tmp_path):
    files = write_ranks(tmp_path, data := whole_grid(), halo=1, land=range(3))
    for file in files:
        with netCDF4.Dataset(file, "a") as tile:
            tile["sst"][:, 0] = 0
    check(upwell.import_files(files, store, name), data)
