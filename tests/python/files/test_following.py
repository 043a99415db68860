"""`import --follow` publishes each step of a model's files once it is whole, and never before."""

import contextlib
import functools
import itertools
import os
import random
import subprocess
import sys
import time
from pathlib import Path

import netCDF4
import numpy as np
import pytest
import xarray as xr
from file_model import FIELDS, Model, Writer, field
from files.test_grib import ALOFT, encoded

import upwell
from upwell._files import workers
from upwell._follow import groups, netcdf_feed, run
from upwell._follow.pattern import Patterns

FORMATS = ["NETCDF4", "NETCDF3_64BIT_OFFSET"]


class Follower:
    """Looks when it is told to, so that a test sees what each state of the files leads to."""

    def __init__(self, store, name, pattern, pool, **settings):
        self._store, self._name, self._pool = store, name, pool
        self._patterns = Patterns([str(pattern)], name)
        self._settings = run.Settings(**{"dim": None, "skip": (), "chunks": None} | settings)
        self.forget()

    def forget(self):
        self._memories, self._is_first = {}, True

    def look(self):
        """Returns all that it says."""
        found, said = self._patterns.runs(), []
        for name, stamps in found.items():
            memory = self._memories.get(name, run.Memory())
            memory.note(stamps, were_there=self._is_first)
            members = frozenset(own.member for own in found if own.cycle == name.cycle)
            for _ in range(20):
                task = self._store._session, name, members, self._settings, memory
                outcome = self._pool.submit(run.look, *task).result()
                memory = self._memories[name] = outcome.memory
                said += outcome.done
                if outcome.again_in_s is None:
                    break
            else:
                pytest.fail(f"it does not come to rest: {outcome}")
            said += outcome.waits
        self._is_first = False
        return "\n".join(said)

    def steps(self, path=""):
        """After a look, which steps of which of the model's runs are published. All are whole."""
        self.said = self.look()
        return published(self._store, f"{self._name}/{path}".rstrip("/"), self.land)

    land = None


def published(store, name, land=None):
    if name not in store or store[name].latest() is None:
        return []
    data = xr.load_dataset(store[name], published=True, decode_times=False)
    found = []
    for hours in data.time.values:
        step, own = int(hours) // 6, data.sel(time=hours)
        rerun = int(own.temp[0, 0]) // 1000
        for variable in FIELDS:
            np.testing.assert_array_equal(own[variable], field(variable, step, rerun, land))
        found.append((step, rerun) if rerun else step)
    return found


@pytest.fixture
def follow(store, name, tmp_path, monkeypatch):
    monkeypatch.setattr(run, "TICK_S", 0)
    monkeypatch.setattr(netcdf_feed, "REST_S", 0)
    monkeypatch.setattr(netcdf_feed, "REST_WHILE_OPEN_S", 0)
    with workers.processes(1) as pool:
        yield lambda pattern="*.nc", **more: Follower(store, name, tmp_path / pattern, pool, **more)


@pytest.fixture
def model():
    yield (model := Model())
    model.kill()


def write_in_pieces(model, index, step=None, **kind):
    """Stops after each piece but the last."""
    step = index if step is None else step
    model.put("time", index, 6 * step)
    for name in FIELDS:
        for rows in (slice(0, 3), slice(3, 6)):
            yield
            model.put(name, (index, rows), field(name, step, **kind)[rows])


@pytest.mark.parametrize("format", FORMATS)
@pytest.mark.parametrize("fill", [True, False])
def test_a_record_is_published_with_its_last_piece(follow, model, tmp_path, format, fill):
    follower = follow()
    model.create(tmp_path / "a.nc", format, fill)
    for step in range(3):
        for _ in write_in_pieces(model, step):
            assert follower.steps() == [*range(step)]
        assert follower.steps() == [*range(step + 1)], follower.said


@pytest.mark.parametrize("format", FORMATS)
def test_land_is_told_from_unwritten_cells_once_two_records_agree(follow, model, tmp_path, format):
    follower = follow()
    follower.land = "fixed"
    model.create(tmp_path / "a.nc", format)
    for step, before in enumerate([[], [], [0, 1]]):
        for _ in write_in_pieces(model, step, land="fixed"):
            assert follower.steps() == before
        follower.forget()
    assert follower.steps() == [0, 1, 2]


def test_a_record_whose_mask_moves_waits_for_the_next(follow, model, store, name, tmp_path):
    follower = follow()
    follower.land = "moving"
    model.create(tmp_path / "a.nc")
    for step in range(4):
        model.record(step, land="moving")
        assert follower.steps() == [*range(step)]
    assert "a.nc" in follower.said and "may yet write" in follower.said
    model.close()
    upwell.import_files(tmp_path / "a.nc", store, name, append=True, workers=1)
    assert (follower.steps(), follower.said) == ([0, 1, 2, 3], "")


@pytest.mark.parametrize("format", FORMATS)
@pytest.mark.parametrize("restart", ["anew", "in place", "in another file"])
@pytest.mark.parametrize("is_watched", [True, False])
def test_a_killed_model_restarts_with_other_values(
    follow, model, tmp_path, format, restart, is_watched
):
    follower = follow()
    model.create(tmp_path / "a.nc", format)
    for step in range(4):
        model.record(step)
    model.record(4, fields=["temp"])
    model.kill()
    assert follower.steps() == [0, 1, 2, 3]
    if restart == "in place":
        model.open(tmp_path / "a.nc")
    else:
        model.create(tmp_path / ("a.nc" if restart == "anew" else "b.nc"), format)
    for step in range(2 * (restart == "anew")):
        model.record(step)
    for step in range(2, 6):
        for _ in write_in_pieces(model, step - 2 * (restart == "in another file"), step, run=1):
            if not is_watched:
                follower.forget()
            rerun = [(own, 1) for own in range(2, step)]
            assert follower.steps() == [0, 1, *(rerun or [2, 3])], follower.said
    assert follower.steps() == [0, 1, (2, 1), (3, 1), (4, 1), (5, 1)]


def test_a_rerun_with_the_same_values_withdraws_nothing(follow, model, store, name, tmp_path):
    follower = follow()
    for count in (3, 4):
        model.create(tmp_path / "a.nc")
        for step in range(count):
            for _ in write_in_pieces(model, step):
                assert "withdrew" not in follower.look()
        assert follower.steps() == [*range(count)]
        model.kill()
    assert not store.history(name)


def test_a_file_that_shrinks_as_it_is_written_over_keeps_its_old_records(follow, model, tmp_path):
    follower = follow()
    model.create(file := tmp_path / "a.nc", zlib=True)
    for step in range(4):
        model.record(step)
    model.close()
    size_bytes = file.stat().st_size
    os.truncate(file, 2 * size_bytes)  # As when a chunk lies at its end for a while.
    assert follower.steps() == [0, 1, 2, 3]
    os.truncate(file, size_bytes)
    model.open(file)
    model.record(2, fields=["temp"], run=1)
    assert follower.steps() == [0, 1, 2, 3]
    model.record(2, fields=["salt"], run=1)
    assert follower.steps() == [0, 1, (2, 1)]


@pytest.mark.parametrize("killed_before", [2, 3])
def test_it_is_killed_amid_a_rerun_that_leaves_a_variable_as_it_was(
    follow, model, store, name, tmp_path, killed_before
):
    follower = follow()
    for rerun in range(2):
        model.create(tmp_path / "a.nc")
        for step in range(5):
            model.record(step, fields=["salt"])
            model.record(step, fields=["temp"], run=rerun)
            if rerun and step == killed_before:
                follower.forget()
            follower.look()
        model.close()
    assert (store[name]["temp"][:, 0, 0] // 1000).tolist() == [1] * 5
    assert store[name].latest() == 4


@pytest.mark.parametrize(
    "is_seen", [True, pytest.param(False, marks=pytest.mark.xfail(reason="a known issue"))]
)
def test_a_file_is_made_anew_with_a_variable_as_it_was(
    follow, model, store, name, tmp_path, is_seen
):
    follower = follow()
    for step in range(2):
        model.whole_file(tmp_path / f"{step}.nc", step)
    assert follower.steps() == [0, 1]
    with netCDF4.Dataset(tmp_path / "1.nc", "w"):
        if is_seen:
            follower.look()
    model.create(tmp_path / "1.nc")
    model.record(0, 1, fields=["salt"])
    model.record(0, 1, fields=["temp"], run=1)
    follower.look()
    assert (store[name]["temp"][:, 0, 0] // 1000).tolist() == [0, 1]


def test_a_rerun_writes_all_files_of_one_variable_first(follow, model, tmp_path):
    follower = follow()
    for rerun, variable, step in itertools.product(range(2), FIELDS, range(3)):
        if rerun:
            assert follower.steps(), follower.said
        model.whole_file(tmp_path / f"{variable}_{step}.nc", step, fields=[variable], run=rerun)
    assert follower.steps() == [(0, 1), (1, 1), (2, 1)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: none was stored")
def test_a_model_restarts_over_records_that_were_never_published(follow, model, tmp_path):
    model.create(tmp_path / "a.nc")
    for step in range(3):
        model.record(step)
    model.record(1, fields=["temp"], run=1)
    assert follow().steps() == [0]


@pytest.mark.parametrize("loss", ["unpublish", "delete"])
def test_steps_that_the_cluster_has_lost_are_taken_again(
    follow, model, store, name, tmp_path, loss
):
    follower = follow()
    for step in range(4):
        model.whole_file(tmp_path / f"{step}.nc", step)
        assert follower.steps() == [*range(step + 1)]
    store[name].unpublish(1) if loss == "unpublish" else store.delete(name)
    model.whole_file(tmp_path / "4.nc", 4)
    assert follower.steps() == [0, 1, 2, 3, 4], follower.said


def test_a_copy_is_given_its_size_before_its_bytes(follow, model, tmp_path):
    follower = follow()
    for step in range(3):
        model.whole_file(tmp_path / f"{step}.{'nc' if step < 2 else 'whole'}", step)
    assert follower.steps() == [0, 1]
    data = (tmp_path / "2.whole").read_bytes()
    with (tmp_path / "2.nc").open("wb", buffering=0) as copy:
        copy.truncate(len(data))
        for start in range(0, len(data), 8192):
            assert follower.steps() == [0, 1]
            copy.write(data[start : start + 8192])
    assert follower.steps() == [0, 1, 2], follower.said


def test_a_scalar_changes_from_one_file_to_the_next(follow, store, name, tmp_path):
    follower, writer, lengths = follow(), Writer(), [100, 100, 200, 200, 300]
    for step, length in enumerate(lengths):
        writer.create(tmp_path / f"{step}.nc")
        writer.file.createVariable("ntimes", "i4")[...] = length
        writer.record(0, step)
        writer.close()
        assert follower.steps() == [*range(step + 1)], follower.said
    assert store[name]["ntimes"][:].tolist() == lengths


def test_files_that_a_rerun_has_not_come_to_stay_withdrawn(follow, model, tmp_path):
    follower = follow()
    for step in range(5):
        model.whole_file(tmp_path / f"{step}.nc", step)
    assert follower.steps() == [0, 1, 2, 3, 4]
    model.whole_file(tmp_path / "1.nc", 1, run=1)
    assert follower.steps() == [0, (1, 1)]
    follower.forget()
    model.whole_file(tmp_path / "2.nc", 2, run=1)
    assert follower.steps() == [0, (1, 1), (2, 1)]


@pytest.mark.parametrize("land", [None, "fixed", "moving"])
def test_a_half_record_that_the_model_passes_holds_up_the_run(follow, model, tmp_path, land):
    follower = follow()
    follower.land = land
    model.create(tmp_path / "a.nc")
    model.record(0, land=land)
    model.record(1, land=land)
    model.record(2, fields=["temp"], land=land)
    model.put("salt", (2, slice(3)), field("salt", 2, land=land)[:3])
    for step in range(3, 7):
        model.record(step, land=land)
        assert follower.steps() == [0, 1]
    assert "'salt'" in follower.said and "half written" in follower.said


@pytest.mark.parametrize("format", FORMATS)
@pytest.mark.parametrize(("fill", "length"), [(True, 4), (False, None)])
def test_a_file_is_written_one_variable_at_a_time(follow, model, tmp_path, format, fill, length):
    follower = follow()
    model.create(tmp_path / "a.nc", format, fill, length=length)
    model.put("time", slice(4), [0, 6, 12, 18])
    for rerun, before in enumerate([[], [0, 1, 2, 3]]):
        for variable in reversed(FIELDS):
            assert follower.steps() == before
            cells = [field(variable, step, rerun) for step in range(4)]
            model.put(variable, slice(4), np.stack(cells))
    assert follower.steps() == [(0, 1), (1, 1), (2, 1), (3, 1)]


@pytest.mark.parametrize("format", FORMATS)
@pytest.mark.parametrize(("fill", "land"), [(True, None), (True, "fixed"), (False, None)])
def test_files_are_written_in_bands_of_all_records(follow, model, tmp_path, format, fill, land):
    follower = follow()
    follower.land = land
    for day in range(2):
        steps = range(4 * day, 4 * day + 4)
        model.create(file := tmp_path / f"{day}.nc", format, fill)
        model.put("time", slice(4), [6 * step for step in steps])
        for rows in (slice(0, 3), slice(3, 6)):
            for variable in FIELDS:
                assert follower.steps() == [*range(steps.start)]
                cells = [field(variable, step, land=land)[rows] for step in steps]
                model.put(variable, (slice(4), rows), np.stack(cells))
            if day and not rows.start:
                model.kill()
                assert follower.steps() == [0, 1, 2, 3]
                model.open(file)
        model.close()
        assert follower.steps() == [*range(steps.stop)], follower.said


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: it looks like land")
def test_a_first_file_whose_writer_was_killed_between_bands(follow, model, tmp_path):
    model.create(tmp_path / "a.nc")
    model.put("time", slice(3), [0, 6, 12])
    for variable in FIELDS:
        cells = [field(variable, step)[:3] for step in range(3)]
        model.put(variable, (slice(3), slice(3)), np.stack(cells))
    model.kill()
    assert follow().steps() == []


@pytest.mark.parametrize(("dtype", "fill"), [("i1", True), ("f4", False)])
def test_a_small_variable_is_waited_for(follow, store, name, tmp_path, dtype, fill):
    follower = follow(".")
    (tmp_path / "0.log").write_text("It is no data.")
    with netCDF4.Dataset(tmp_path / "a.nc", "w", format="NETCDF3_CLASSIC") as file:
        (file.set_fill_on if fill else file.set_fill_off)()
        file.createDimension("time")
        count, hours = (file.createVariable(*own, "time") for own in [("n", dtype), ("time", "f8")])
        for step in range(3):
            for variable in (hours, count):
                if step:
                    follower.look()
                    assert store[name]["n"][:].tolist() == [*range(1, step + 1)]
                variable[step] = step + 1
                file.sync()


@pytest.mark.parametrize(
    ("hours", "attrs", "said"),
    [([0, 6], {"partition": [0, 4, 1, 1]}, "a.nc is one rank's tile"), ([12, 6], {}, "falls in")],
)
def test_what_cannot_be_followed_is_named(follow, store, name, tmp_path, hours, attrs, said):
    xr.Dataset({"temp": ("time", [1.0, 2.0])}, {"time": hours}, attrs).to_netcdf(tmp_path / "a.nc")
    assert said in follow().look()
    assert name not in store


def test_a_step_waits_for_the_files_of_all_its_variables(follow, model, tmp_path):
    follower = follow()
    model.create(tmp_path / "salt_0.nc", fields=["salt"])
    model.close()
    for step in range(3):
        for variable in FIELDS:
            assert follower.steps() == [*range(step)]
            model.whole_file(tmp_path / f"{variable}_{step}.nc", step, fields=[variable])
    assert follower.steps() == [0, 1, 2]


def test_files_with_a_scalar_time_or_with_dates_as_text(follow, store, name, tmp_path):
    follower = follow("{member}/*.nc")
    for step in range(3):
        temp = np.full((2, 3), step, "f4")
        hour = np.datetime64("2027-01-06T00", "ns") + np.timedelta64(step, "h")
        text = np.array([f"2027-01-06_0{step}:00:00"], "S")
        for member, data in {
            "scalar": xr.Dataset({"temp": (("y", "x"), temp)}, {"time": hour}),
            "text": xr.Dataset({"temp": (("Time", "y", "x"), temp[None]), "Times": ("Time", text)}),
        }.items():
            (tmp_path / member).mkdir(exist_ok=True)
            data.to_netcdf(tmp_path / member / f"{step}.nc")
            said = follower.look()
            assert store[name][member].latest() == step, said
            assert store[name][member]["temp"][:, 0, 0].tolist() == [*range(step + 1)]


def test_a_bad_file_holds_up_only_its_own_member(follow, model, store, name, tmp_path):
    follower = follow("{cycle}/m{member}/*.nc")

    def write(member, step):
        (folder := tmp_path / "2027010600" / f"m{member}").mkdir(parents=True, exist_ok=True)
        model.whole_file(folder / f"{step}.nc", step)
        return folder / f"{step}.nc"

    write(2, 0)
    assert follower.steps("2027010600/2") == [0]
    write(1, 0)
    (bad := write(1, 1)).write_bytes(bad.read_bytes()[:3000])
    for member, step in [(1, 2), (2, 1), (2, 2)]:
        write(member, step)
    assert follower.steps("2027010600/2") == [0, 1, 2]
    assert follower.steps("2027010600/1") == [0] and str(bad) in follower.said
    cycle = store[name]["2027010600"]
    assert (store[name].cycles, cycle.members, cycle.latest()) == (["2027010600"], ["1", "2"], 0)
    write(1, 1)
    assert follower.steps("2027010600/1") == [0, 1, 2] and cycle.latest() == 2


def test_what_has_expired_is_not_brought_back(follow, model, store, name, tmp_path):
    follower, forecast = follow("{cycle}.nc"), store.create_group(name)
    forecast.set_cycles("run%n", steps=3)
    forecast.retain_cycles(1)
    for cycle in ("run9", "run10"):
        model.create(tmp_path / f"{cycle}.nc")
        for step in range(3):
            model.record(step)
        model.close()
        assert follower.steps(cycle) == [0, 1, 2]
    forecast["run10"].retain(1)
    follower.forget()
    assert (follower.look(), forecast.cycles) == ("", ["run10"])
    forecast.create_group("run9")  # As by a look that had begun before it was deleted.
    follower.forget()
    assert follower.look() == ""


def test_a_late_file_is_named_and_holds_up_nothing(follow, model, tmp_path):
    follower = follow()
    for step, expected in [(0, [0]), (2, [0, 2]), (1, [0, 2])]:
        model.whole_file(tmp_path / f"{step}.nc", step)
        assert follower.steps() == expected
    assert "1.nc" in follower.said and "--every" in follower.said
    model.whole_file(tmp_path / "3.nc", 3)
    assert follower.steps() == [0, 2, 3]


def test_a_late_file_fills_its_gap_in_a_run_with_an_interval(follow, model, store, name, tmp_path):
    follower, steps = follow("{member}_*.nc"), []
    store.create_group(name).set_steps("time", every="6h")
    for step in (0, 3, 1, 5, 4, 2):
        model.whole_file(tmp_path / f"m_{step}.nc", step)
        steps.append(step)
        assert follower.steps("m") == sorted(steps), follower.said
        follower.forget()
    assert store[name]["m/time"][:].tolist() == [0, 6, 12, 18, 24, 30]


@functools.cache
def grib_step(step, run=0):
    rain = {"productDefinitionTemplateNumber": 8, "shortName": "tp", "stepRange": f"0-{6 * step}"}
    levels = [(step + run + at, {"step": 6 * step, **ALOFT, "level": at}) for at in (850, 500)]
    return encoded(*levels, *[(step + run, rain)] * (step > 0))


@pytest.mark.parametrize("file_name", ["all.grib2", "f{step}.grib2"])
def test_grib_messages_make_whole_steps(follow, store, name, tmp_path, file_name):
    follower = follow("*.grib2")

    def steps():
        said = follower.look()
        if name not in store or store[name].latest() is None:
            return []
        data = xr.load_dataset(store[name], published=True, decode_timedelta=False)
        data = data.isel(latitude=0, longitude=0)
        values = (data.t.sel(isobaricInhPa=850) - 850).values.tolist()
        assert (data.t.sel(isobaricInhPa=500) - 500).values.tolist() == values, said
        assert len(values) == 1 or data.tp.values[1:].tolist() == values[1:]
        return values

    seen = []
    for step in range(4):
        for message in grib_step(step):
            for piece in (message[:50], message[50:]):
                with (tmp_path / file_name.format(step=step)).open("ab") as file:
                    file.write(piece)
                seen.append(len(steps()))
        follower.forget()
    assert seen[1::2] == [0, 0, 0, 1, 1, 2, 2, 3, 3, 3, 4]
    assert seen[::2] == [0, *seen[1:-1:2]]
    last = tmp_path / file_name.format(step=3)
    start = last.read_bytes()[: -len(b"".join(grib_step(3)))]
    for count in (1, 2, 3):
        assert steps() == [0, 1, 2, 3]
        last.write_bytes(start + b"".join(grib_step(3, run=50)[:count]))
    assert steps() == [0, 1, 2, 53]


def test_a_file_that_crashes_its_reader_ends_only_that_look(store, name, model, tmp_path):
    for member in ("bad", "good"):
        model.whole_file(tmp_path / f"{member}.nc", 0)
    script = (
        "import os, sys; from upwell._files import command, netcdf_source as source\n"
        "opened = source._open\n"
        "source._open = lambda file: os.abort() if file.endswith('bad.nc') else opened(file)\n"
        "command.main(sys.argv[1:])"
    )
    words = "import", tmp_path / "{member}.nc", name, "--follow", "--workers=1"
    words = sys.executable, "-c", script, *words, "--cluster", store.address
    with subprocess.Popen(words, stderr=subprocess.PIPE, text=True) as process:
        try:
            assert any("died" in line and "bad.nc" in line for line in process.stderr)
            store.wait(f"{name}/good", timeout=120).wait(0, timeout=120)
        finally:
            process.kill()


def test_a_late_grib_step_fills_its_gap(follow, store, name, tmp_path):
    follower = follow("*.grib2")
    store.create_group(name).set_steps("step", every="6h")
    for step in (0, 1, 2, 5, 3, 4):
        (tmp_path / f"{step}.grib2").write_bytes(b"".join(grib_step(step)))
        said = follower.look()
    data = xr.load_dataset(store[name], published=True, decode_timedelta=False)
    assert data.tp.values[1:, 0, 0].tolist() == [1, 2, 3, 4, 5], said
    assert (data.valid_time.diff("step") == np.timedelta64(6, "h")).all()


def test_a_plain_append_takes_what_a_file_has_gained(store, name, tmp_path):
    def append(count, changed=None):
        (writer := Writer()).create(tmp_path / "a.nc")
        for step in range(count):
            writer.record(step, run=int(step == changed))
        writer.close()
        upwell.import_files(tmp_path / "a.nc", store, name, append=True, workers=1)
        return published(store, name)

    assert append(2) == [0, 1]
    assert append(4) == [0, 1, 2, 3]
    with pytest.raises(ValueError, match="overlap"):
        append(4)
    with pytest.raises(ValueError, match="differs at step 1"):
        append(5, changed=1)
    store[name].unpublish(1)
    assert append(5, changed=1) == [0, (1, 1), 2, 3, 4]


@pytest.mark.parametrize(
    ("cycle", "expected"),
    [
        ("2027010600", "%Y%m%d%H"),
        ("gfs.2027-01-06T12z", "gfs.%Y-%m-%dT%Hz"),
        ("run7", "run%n"),
        ("today", None),
    ],
)
def test_the_format_of_cycles_is_read_from_a_name(cycle, expected):
    assert groups.cycle_format(cycle) == expected


@contextlib.contextmanager
def command(store, log, *words):
    program = Path(sys.executable).with_name("upwell")
    words = [program, "import", *words, "--follow", "--cluster", store.address]
    with log.open("a") as out, subprocess.Popen(words, stderr=out) as process:
        try:
            yield process
        finally:
            process.kill()


@pytest.mark.parametrize("format", FORMATS)
def test_the_command_is_killed_while_a_model_writes(store, name, tmp_path, format):
    """The model locks its file, and opens it again for each record."""
    model, dice, log, step = Model(locks=True), random.Random(0), tmp_path / "log", 0
    words = str(tmp_path / "{member}" / "*.nc"), name
    (file := tmp_path / "m0" / "a.nc").parent.mkdir()
    model.create(file, format)
    model.close()
    try:
        for _ in range(3):
            with command(store, log, *words):
                known = len(published(store, f"{name}/m0", "fixed"))
                deadline = time.monotonic() + 120
                while len(published(store, f"{name}/m0", "fixed")) < known + 3:
                    assert time.monotonic() < deadline, log.read_text()
                    model.open(file)
                    for _ in write_in_pieces(model, step, land="fixed"):
                        time.sleep(dice.uniform(0, 0.04))
                    model.close()
                    step += 1
        with command(store, log, *words):
            store[name].wait(step - 1, timeout=120)
    finally:
        model.kill()
    assert published(store, f"{name}/m0", "fixed") == [*range(step)]
    assert "withdrew" not in log.read_text()
