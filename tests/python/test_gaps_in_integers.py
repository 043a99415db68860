"""Integers that no `_FillValue` marks: a cell that nobody wrote never reads as a value."""

import netCDF4
import numpy as np
import pytest
import xarray as xr

import upwell

PACKING = {"scale_factor": 0.5, "add_offset": 273.0}


def day_file(folder, day, dtype, cells, **attrs):
    with netCDF4.Dataset(path := folder / f"{day}.nc", "w") as file:
        file.createDimension("time", None)
        file.createDimension("x", 2)
        file.createVariable("time", "i4", "time").units = "days since 2027-01-01"
        file["time"][0] = day
        file.createVariable("count", dtype, ("time", "x"))[0, : len(cells)] = cells
        file["count"].setncatts(attrs)
    return path


@pytest.mark.parametrize("dtype", ["i2", "u2", "i4", "u4", "i8", "u8"])
def test_a_packed_array_that_is_made_by_hand_gets_netcdfs_marker(store, name, dtype):
    array = store.create_group(name).create_array("sst", 3, dtype, dims="x", attrs=PACKING)
    array[:2] = 0, 100
    assert array.fill_value == netCDF4.default_fillvals[dtype]
    np.testing.assert_equal(xr.open_dataset(store[name]).sst.values, [273, 323, np.nan])


def test_packed_bytes_need_a_word_on_their_fill(store, name):
    group = store.create_group(name)
    with pytest.raises(ValueError, match="packed in bytes"):
        group.create_array("sst", 2, "u1", dims="x", attrs=PACKING)
    group.create_array("sst", 2, "u1", dims="x", attrs=PACKING, fill_value=255)[0] = 0
    np.testing.assert_equal(xr.open_dataset(group).sst.values, [273, np.nan])


def test_a_packing_cannot_turn_unwritten_zeros_into_its_offset(store, name):
    array = store.create_group(name).create_array("sst", (2, 1), "i2", dims=("time", "x"))
    array[0] = 2
    with pytest.raises(ValueError, match="unwritten cells"):
        array.attrs.update(PACKING)
    array[1] = 4
    array.attrs.update(PACKING)
    assert xr.open_dataset(store[name]).sst.values.tolist() == [[274], [275]]


def plain_integers(store, name, **options):
    return store.create_group(name).create_array("v", (3, 3), "i2", dims=("time", "x"), **options)


@pytest.mark.parametrize("written", [np.s_[:, 0], np.s_[:2], np.s_[:, ::2]], ids=str)
@pytest.mark.parametrize("way", ["before", "together", "ticket"])
def test_a_later_packing_is_refused_while_any_cell_may_be_unwritten(store, name, written, way):
    array = plain_integers(store, name)
    if way == "before":
        array[written] = 2
    elif way == "ticket":
        with store.prepare() as part:
            part.write(array, written, 2)
    with pytest.raises(ValueError, match="unwritten cells"), store.transaction() as change:
        if way == "ticket":
            change.add_tickets([part.ticket])
        elif way == "together":
            change.write(array, written, 2)
        change.set_attrs(array, PACKING)


@pytest.mark.parametrize("growth", [{"time": 4}, {"x": 4}], ids=str)
def test_a_later_packing_leaves_no_room_for_unwritten_cells(store, name, growth):
    array = plain_integers(store, name)
    array[...] = 2
    with pytest.raises(ValueError, match="unwritten cells"), store.transaction() as change:
        change.resize(array, **growth)
        change.set_attrs(array, PACKING)
    array.attrs.update(PACKING)
    with pytest.raises(ValueError, match="packed with no marker"):
        store[name].resize(**growth)
    store[name].append({"v": [0, 0, 0]})
    assert xr.open_dataset(store[name]).v[:, 0].values.tolist() == [274, 274, 274, 273]


@pytest.mark.parametrize(
    ("remedy", "zero"), [({"_FillValue": 0}, np.nan), ({"missing_value": -1}, 273), ({}, 273)]
)
def test_a_later_packing_takes_zeros_once_it_is_told_what_they_are(store, name, remedy, zero):
    array = plain_integers(store, name)
    array[...] = [0, 2, 2]
    with pytest.raises(ValueError, match="unwritten cells"):
        array.attrs.update(PACKING)
    with store.prepare() as part:
        part.write(array, np.s_[:, 0], 0)
    with store.transaction() as change:
        if not remedy:
            change.add_tickets([part.ticket])
            change.write(array, np.s_[:, 1:], 2)
        change.set_attrs(array, PACKING | remedy)
    np.testing.assert_equal(xr.open_dataset(store[name]).v[2].values, [zero, 274, 274])


def test_a_rerun_leaves_no_gap_in_a_packing_without_a_marker(store, name, tmp_path):
    run = upwell.import_files(day_file(tmp_path, 0, "i2", [2, 2], **PACKING), store, name)
    run.unpublish(0)
    with pytest.raises(ValueError, match="packed with no marker"):
        run["count"][0, 0] = 4
    with store.transaction() as change:
        change.write(run["count"], (0, 1), 0)
        change.write(run["count"], (0, 0), 4)
    run.publish(0)
    assert xr.open_dataset(run)["count"].values.tolist() == [[275, 273]]
    run.unpublish(0, keep_cells=True)
    run["count"][0, 0] = 6
    assert xr.open_dataset(run, published=False)["count"].values.tolist() == [[276, 273]]


def test_an_imported_packing_grows_only_once_it_has_a_marker(store, name, tmp_path):
    group = upwell.import_files(day_file(tmp_path, 0, "i2", [0, 2], **PACKING), store, name)
    array = group["count"]
    for target in (array, group):
        with pytest.raises(ValueError, match="packed with no marker"):
            target.resize(x=3)
    with pytest.raises(ValueError, match="packed with no marker"), store.transaction() as commit:
        commit.resize(array, x=3)
    array.attrs["_FillValue"] = array.fill_value
    array.resize(x=3)
    np.testing.assert_equal(xr.open_dataset(group)["count"].values, [[273, 274, np.nan]])


@pytest.mark.parametrize("way", ["import", "append"])
@pytest.mark.parametrize("dtypes", [("i2", "i4"), ("i8", "u2"), ("i2", "u2")])
def test_a_widened_series_keeps_netcdfs_default_fill_missing(store, name, tmp_path, dtypes, way):
    files = [day_file(tmp_path, 0, dtypes[0], [-1]), day_file(tmp_path, 1, dtypes[1], [40000])]
    upwell.import_files(files if way == "import" else files[0], store, name)
    if way == "append":
        upwell.import_files(files[1], store, name, append=True)
    expected = [[-1, np.nan], [40000, np.nan]]
    np.testing.assert_equal(xr.open_dataset(store[name])["count"].values, expected)
    upwell.export_files(store[name], tmp_path / "out.nc")
    with netCDF4.Dataset(tmp_path / "out.nc") as file:
        assert file["count"][:].tolist() == [[-1, None], [40000, None]]


def test_a_widened_series_without_gaps_stays_whole(store, name, tmp_path):
    files = [day_file(tmp_path, 0, "i2", [1, 2]), day_file(tmp_path, 1, "i8", [-32767, 2**60 + 1])]
    count = upwell.import_files(files, store, name)["count"]
    assert count[:].tolist() == [[1, 2], [-32767, 2**60 + 1]]


def test_gaps_round_no_large_integer(store, name, tmp_path):
    files = [day_file(tmp_path, 0, "i2", [1]), day_file(tmp_path, 1, "i8", [0, 2**60 + 1])]
    with pytest.raises(ValueError, match="cannot join 'count'"):
        upwell.import_files(files, store, name)


def with_late_packing(store, name, dtype="i2", **attrs):
    run = store.create_group(name)
    run.create_array("sst", 0, "f4", dims="time")
    run.append({"sst": [1, 1]})
    late = run.create_array("late", 2, dtype, dims="time", fill_value=0, attrs=PACKING | attrs)
    late[:] = 0, -2
    run.append({"sst": 1})
    return run


@pytest.mark.parametrize("published", [False, True])
@pytest.mark.parametrize(("attrs", "second"), [({}, 272), ({"_Unsigned": "true"}, 400)])
def test_steps_that_a_late_packing_without_a_marker_lacks_are_missing(
    store, name, published, attrs, second
):
    run = with_late_packing(store, name, "i1", **attrs)
    data = xr.open_dataset(run, published=published, cache=False)
    np.testing.assert_equal(data.late.values, [273, second, np.nan])
    assert data.late.upwell.mean() == (273 + second) / 2
    run["late"][2] = 0
    assert data.late[2] == xr.open_dataset(run).late[2] == 273


def test_an_outdated_step_of_a_late_packing_without_a_marker_is_missing(store, name):
    run = with_late_packing(store, name)
    run.unpublish(1)
    run.append({"sst": 2})
    np.testing.assert_equal(xr.open_dataset(run, published=True).late.values, [273, np.nan])


def test_a_late_packings_step_that_got_another_time_is_written_whole(store, name, tmp_path):
    run = upwell.import_files(day_file(tmp_path, 0, "i2", [2, 2]), store, name)
    late = run.create_array("late", (1, 2), "i2", dims=("time", "x"), fill_value=0, attrs=PACKING)
    late[0] = 2
    run.unpublish(0)
    run.append({"time": -1, "count": [4, 4]})
    assert xr.open_dataset(run).late.isnull().all()
    with pytest.raises(ValueError, match="packed with no marker"):
        late[0, 0] = 4
    late[0] = 4, 0
    assert xr.open_dataset(run).late.values.tolist() == [[275, 273]]


def test_no_copy_or_statistic_takes_a_late_packings_gaps_for_values(store, name, tmp_path):
    run = with_late_packing(store, name)
    upwell.mirror_files(run, tmp_path / "mirror")
    np.testing.assert_equal(xr.open_zarr(tmp_path / "mirror").late.values, [273, 272, np.nan])
    with pytest.raises(ValueError, match="packed with no marker"):
        upwell.export_files(run, tmp_path / "out.nc")
    with pytest.raises(ValueError, match="packed with no marker"):
        run["late"].reduce("mean")
    run["late"].publish(2)  # So its zero is meant.
    assert run["late"].reduce("min") == 272
    assert xr.open_dataset(run).late.values.tolist() == [273, 272, 273]


def test_a_step_that_a_rerun_gives_another_time_is_missing_until_it_is_whole(store, name, tmp_path):
    run = upwell.import_files(day_file(tmp_path, 0, "i2", [2, 2], **PACKING), store, name)
    run.unpublish(0)
    with pytest.MonkeyPatch.context() as patch:  # C++ has no such check.
        patch.setattr(upwell._native, "check_may_be_unwritten", lambda spec: None)
        run.resize(time={"time": [-1]})
    assert xr.open_dataset(run, published=False)["count"].isnull().values.tolist() == [[True] * 2]
    with pytest.raises(ValueError, match="packed with no marker"):
        run["count"][0, 0] = 4
    run["count"][0] = 4, 0
    run.publish(0)
    assert xr.open_dataset(run)["count"].values.tolist() == [[275, 273]]


def test_an_imported_step_of_zeros_is_no_gap(store, name, tmp_path):
    files = [day_file(tmp_path, day, "i2", [2 * day] * 2, **PACKING) for day in range(2)]
    run = upwell.import_files(files, store, name, chunks={"time": 1})
    run.unpublish(0)
    run.publish(0)
    assert xr.open_dataset(run, published=False)["count"][:, 0].values.tolist() == [273, 274]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the log marks only whole steps")
def test_the_rest_of_a_late_packings_partly_written_step_is_missing(store, name):
    run = store.create_group(name)
    run.create_array("sst", 0, "f4", dims="time")
    run.append({"sst": 1})
    run.create_array("late", (1, 2), "i2", dims=("time", "x"), fill_value=0, attrs=PACKING)[
        0, 0
    ] = 2
    assert np.isnan(xr.open_dataset(run).late[0, 1].item())
