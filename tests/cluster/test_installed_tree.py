"""C, C++, Fortran and MPI programs build against an installed tree, and work."""

import contextlib
import os
import runpy
import shlex
import subprocess
import sys
import time

import numpy as np
import pytest
import xarray as xr
from harness import ROOT

EXAMPLES = ROOT / "examples"


def run(*words, **variables):
    environment = {**os.environ, **{name: str(value) for name, value in variables.items()}}
    done = subprocess.run(words, capture_output=True, text=True, env=environment, timeout=300)
    assert done.returncode == 0, f"{words}:\n{done.stdout}\n{done.stderr}"
    return done.stdout


@pytest.fixture(scope="module")
def prefix(tmp_path_factory):
    """Moved after it was installed."""
    root = tmp_path_factory.mktemp("installed")
    run("cmake", "--install", ROOT / "build", "--component=library", "--prefix", root / "first")
    return (root / "first").rename(root / "moved")


@pytest.fixture(scope="module")
def examples(prefix):
    build = prefix.parent / "examples"
    run("cmake", "-GNinja", "-S", EXAMPLES, "-B", build, CMAKE_PREFIX_PATH=prefix, CXX="g++")
    run("cmake", "--build", build)
    return build


def compile_with_pkg_config(compiler, source, package, prefix, *options):
    (directory,) = prefix.rglob("pkgconfig")
    flags = run("pkg-config", "--cflags", "--libs", package, PKG_CONFIG_PATH=directory)
    program = prefix.parent / source.stem
    run(compiler, *options, "-Wall", "-Werror", source, "-o", program, *shlex.split(flags))
    return program


def test_the_c_and_cpp_examples_run(cluster, prefix, examples):
    tile = compile_with_pkg_config("gcc", EXAMPLES / "c" / "tile.c", "upwell", prefix)
    assert run(tile, UPWELL_CLUSTER=cluster.address).split() == ["4", "6", "nan"]
    assert run(examples / "sweep", cluster.address).split() == [str(30 + t) for t in range(8)]


@pytest.fixture
def api_stress(request):
    """The program that UPWELL_API_STRESS names, such as a sanitizer's build, or else a new one."""
    if program := os.environ.get("UPWELL_API_STRESS"):
        return program
    source, prefix = ROOT / "tests/cluster/api_stress.cpp", request.getfixturevalue("prefix")
    return compile_with_pkg_config("g++", source, "upwell", prefix, "-std=c++20")


def test_the_cpp_client_serves_many_threads_at_once(cluster, api_stress):
    run(api_stress, cluster.address)


def test_a_window_spares_a_group_whose_other_dates_were_written_asynchronously(cluster, prefix):
    source = ROOT / "tests/cluster/async_dates.cpp"
    program = compile_with_pkg_config("g++", source, "upwell", prefix, "-std=c++20")
    top, units = cluster.connect().create_group("ensemble"), {"units": "hours since 2027-01-06"}

    def series(name, steps):
        top.create_array(f"{name}/time", steps, "int64", dims="time", attrs=units)
        top.create_array(f"{name}/sst", (steps, 2), "float32", dims=("time", "x"))
        return top[name]

    for member in (series("m0", 0), series("m1", 0)):
        member.append({"time": 6 * np.arange(4), "sst": np.ones((4, 2))})
    top.set_members("m*")
    top.retain(2)
    normals = series("normals", 4)
    run(program, "ensemble/normals/time", UPWELL_CLUSTER=cluster.address)
    normals["sst"][:] = 1
    for step in reversed(range(4)):
        normals.publish(step)
    dropped = normals["sst"].dropped
    cluster.connect().delete("ensemble")
    assert dropped == []


def test_asynchronous_writes_to_the_start_of_an_array_share_a_thread(cluster, prefix):
    source = ROOT / "tests/cluster/async_threads.cpp"
    program = compile_with_pkg_config("g++", source, "upwell", prefix, "-std=c++20")
    array = cluster.connect().create_array("plain", 16, "int64")
    threads = int(run(program, "plain", UPWELL_CLUSTER=cluster.address))
    assert array[:4].tolist() == [1, 2, 3, 4]
    cluster.connect().delete("plain")
    assert threads == 1


def test_fortran_sees_the_transpose_of_what_python_sees(cluster, prefix):
    source = ROOT / "tests" / "cluster" / "fortran_checks.f90"
    program = compile_with_pkg_config("gfortran", source, "upwell-fortran", prefix)
    run(program, UPWELL_CLUSTER=cluster.address)

    grid = cluster.connect()["grid"]
    wanted = np.full((2, 5, 6), -1)
    wanted[1, 2:5, 1:5] = np.arange(1, 13).reshape(3, 4)
    wanted[0, ::2, 0] = [1, 5, 9]
    np.testing.assert_array_equal(grid[:2], wanted)
    assert (grid.dims, grid.chunks, grid.latest()) == (("time", "y", "x"), (1, 2, 4), 1)
    assert dict(grid.attrs) == {"units": 'a "b"', "scale": 0.5}


def test_fortran_meets_a_quota(cluster, prefix):
    source = ROOT / "tests" / "cluster" / "fortran_quota.f90"
    program = compile_with_pkg_config("gfortran", source, "upwell-fortran", prefix)
    cluster.run("quota", "full", "12")
    run(program, UPWELL_CLUSTER=cluster.address)
    assert cluster.connect()["full/line"][:].tolist() == [1, 2, 0, 0]


def test_fortran_reads_attributes_and_converts_real64(cluster, prefix):
    attrs = {"title": 'a "sea"', "nothing": "", "mixed": [1, "a"]}
    group = cluster.connect().create_group("run", attrs)
    attrs = {"valid_range": np.array([-2, 40.1]), "seed": 2**63 - 1, "level": 300.0}
    group.create_array("plain", 8, "float32", attrs=attrs | {"nan": np.nan, "vast": -1e39})
    source = ROOT / "tests" / "cluster" / "fortran_conversions.f90"
    program = compile_with_pkg_config("gfortran", source, "upwell-fortran", prefix)
    run(program, UPWELL_CLUSTER=cluster.address)

    np.testing.assert_array_equal(group["plain"][:], np.float32(np.arange(1, 9) / 7))
    wanted = [18 / 16, 1, 27 / 32, 23 / 32, 18 / 32, 27 / 64, 18 / 64, 18 / 128, np.nan, 2.0**126]
    np.testing.assert_array_equal(group["rounded"][:], wanted)
    cluster.connect().delete("run")


@pytest.mark.parametrize("level", ["-O0", "-O2"])
def test_fortran_moves_the_right_cells_in_every_form_of_argument(cluster, prefix, level):
    source = ROOT / "tests" / "cluster" / "fortran_forms.F90"
    options = level, "-ffree-line-length-none"
    program = compile_with_pkg_config("gfortran", source, "upwell-fortran", prefix, *options)
    run(program, UPWELL_CLUSTER=cluster.address)
    cluster.connect().delete("forms")


def test_fortran_runs_a_group_through_its_steps(cluster, prefix):
    source = ROOT / "tests" / "cluster" / "fortran_cycle.f90"
    program = compile_with_pkg_config("gfortran", source, "upwell-fortran", prefix)
    run(program, UPWELL_CLUSTER=cluster.address)

    stored = xr.open_dataset(cluster.connect()["cycle"], published=True)
    assert stored.time.dt.strftime("%d %H").values.tolist() == ["06 12", "06 18", "07 00"]
    assert stored.sst.values[:, 1].tolist() == [[2, -2, 2, -2], [3, -3, 3, -3], [50] * 4]
    wanted = {
        "title": "a cycle",
        "member": np.int16(7),
        "valid_range": np.array([-2, 40.1], "f4"),
        "big": np.int64(2**63 - 1),
        "z": np.complex64(1 - 2j),
    }
    for key, value in (stored.attrs | stored.sst.attrs).items():
        np.testing.assert_array_equal(value, wanted.pop(key), strict=True)
    assert not wanted


def test_fortran_declares_steps_members_and_cycles(cluster, prefix):
    source = ROOT / "tests" / "cluster" / "fortran_declarations.f90"
    program = compile_with_pkg_config("gfortran", source, "upwell-fortran", prefix)
    run(program, UPWELL_CLUSTER=cluster.address)

    store = cluster.connect()
    assert list(store["days"]) == ["20270108", "20270109"]
    assert store["days/20270108/m2/step"][:].tolist() == [6]
    assert store["days/20270108/m2/sst"][:].tolist() == [[2, 4, 6]]


STEPS = 400


@pytest.fixture(params=["c", "f90"])
def step_reader(request, cluster, prefix):
    """Starts the C or the Fortran program, and gives a function that has it read a step."""
    compiler, package = {"c": ("gcc", "upwell"), "f90": ("gfortran", "upwell-fortran")}[
        request.param
    ]
    source = ROOT / "tests" / "cluster" / f"step_reader.{request.param}"
    program = compile_with_pkg_config(compiler, source, package, prefix)
    steps = cluster.connect().create_array("steps", (STEPS, 2), "int32", chunks=(1, 1))
    steps[...] = np.arange(1, STEPS + 1).reshape(-1, 1)
    environment = {**os.environ, "UPWELL_CLUSTER": cluster.address}
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}

    @contextlib.contextmanager
    def start(*words):
        def read(step):
            print(step, file=job.stdin, flush=True)
            cells = [int(word) for word in job.stdout.readline().split()]
            time.sleep(0.05)
            return cells

        with subprocess.Popen([program, *words], env=environment, **pipes) as job:
            yield read
        assert job.returncode == 0

    return start


def test_c_and_fortran_read_ahead_unless_told_not_to(cluster, step_reader):
    with step_reader("0") as read:
        for step in range(10):
            assert read(step) == [step + 1] * 2
    totals = cluster.status()["totals"]
    assert (totals["read_ahead_bytes"], totals["reads_already_there"]) == (0, 0)

    for words in [(), ("1MiB",)]:
        before = cluster.status()["totals"]["reads_already_there"]
        with step_reader(*words) as read:
            for step in range(STEPS):
                assert read(step) == [step + 1] * 2
                if cluster.status()["totals"]["reads_already_there"] >= before + 3:
                    break
            else:
                pytest.fail(f"too few reads were already there with {words}")


def test_c_and_fortran_see_an_overwrite_of_cells_that_they_hold(cluster, step_reader):
    steps = cluster.connect()["steps"]
    for _ in range(50):
        before = cluster.status()["totals"]["read_ahead_bytes"]
        with step_reader() as read:
            assert [read(step) for step in range(10)] == [[step + 1] * 2 for step in range(10)]
            # Only if more was sent ahead than it has read does it hold later steps.
            if cluster.status()["totals"]["read_ahead_bytes"] - before > 10 * 2 * 4:
                steps[10:] = -1
                assert [read(step) for step in range(10, 20)] == [[-1, -1]] * 10
                return
    pytest.fail("the program never held cells that it had yet to read")


def test_c_and_fortran_read_ahead_between_overwrites(cluster, step_reader):
    steps = cluster.connect()["steps"]
    with step_reader() as read:
        for step in range(STEPS):
            overwritten = step % 5 == 4
            if overwritten:
                steps[step] = -1
            assert read(step) == [-1 if overwritten else step + 1] * 2
            if overwritten and cluster.status()["totals"]["reads_already_there"] > 10:
                return
    pytest.fail("too few reads were already there")


def waves(steps):
    """The heights that examples/ocean_model should give."""
    lat, lon = np.ogrid[1:91, 1:181]
    wet = (lat > 4) & (lat <= 86) & ((lon - 90) ** 2 + (lat - 50) ** 2 > 12**2)
    height = wet * np.exp(-((lon - 60) ** 2 + (lat - 45) ** 2) / 50)
    flows = np.zeros((2, *height.shape))
    for _ in range(steps):
        yield np.where(wet, height, np.nan)
        for _ in range(4):
            for axis, flow in enumerate(flows):
                flow -= 0.5 * (np.roll(height, -1, axis) - height) * (wet & np.roll(wet, -1, axis))
            height = height - 0.5 * sum(f - np.roll(f, 1, axis) for axis, f in enumerate(flows))


def mpirun(cluster, ranks, *words):
    launch = ["mpirun", "--allow-run-as-root", "--oversubscribe", "-n", str(ranks)]
    shared_memory_only = ["--mca", "pml", "ob1", "--mca", "btl", "self,vader"]
    yielding = ["--mca", "mpi_yield_when_idle", "1"]
    return run(*launch, *shared_memory_only, *yielding, *words, UPWELL_CLUSTER=cluster.address)


def test_a_c_rank_that_is_killed_in_a_write_leaves_only_whole_steps(cluster, prefix):
    field = cluster.connect().create_array("field", (6, 4, 1 << 20), "i4", dims=("time", "y", "x"))
    program = compile_with_pkg_config("mpicc", ROOT / "tests/cluster/mpi_steps.c", "upwell", prefix)
    with pytest.raises(AssertionError, match="Killed"):
        mpirun(cluster, 4, program)
    with field.snapshot() as left:
        assert left.latest() in (3, 4)
        for step in range(6):
            assert (left[step] == (1 + step if step <= left.latest() else 0)).all()


def test_a_c_program_fails_if_a_commit_that_it_never_waited_for_does(cluster, prefix):
    field = cluster.connect().create_array("field", (1,), "i4")
    program = compile_with_pkg_config("gcc", ROOT / "tests/cluster/unwaited.c", "upwell", prefix)
    for ending in ("exit", "close"):
        with pytest.raises(AssertionError, match=r"done\n.*nobody waited for"):
            run(program, "1", ending, UPWELL_CLUSTER=cluster.address)
    run(program, "1", "wait", UPWELL_CLUSTER=cluster.address)
    run(program, "0", "exit", UPWELL_CLUSTER=cluster.address)
    assert field[0] == 6


def test_a_c_append_dates_the_right_steps_or_none(cluster, prefix):
    program = compile_with_pkg_config("gcc", ROOT / "tests/cluster/first_step.c", "upwell", prefix)
    store = cluster.connect()
    for name in ("clocks/time", "members/ice/time", "members/ocean/time"):
        store.create_array(name, 0, "f8", dims="time")
        store.create_array(f"{name}_series", 0, "f8", dims="time")
    daily = store.create_array("clocks/time_daily", 1, "f8", dims="time_daily")
    daily[0] = 0.5
    store.create_array("clocks/mean", (1, 2, 2), "f8", dims=("time_daily", "y", "x"))
    run(program, "clocks", UPWELL_CLUSTER=cluster.address)
    assert (store["clocks/time"][:].tolist(), daily[0], daily.latest()) == ([6], 0.5, None)
    with pytest.raises(AssertionError, match="set_members"):
        run(program, "members", UPWELL_CLUSTER=cluster.address)
    assert store["members/ocean"].sizes == store["members/ice"].sizes == {"time": 0}
    store["members"].set_members("*")
    store["members/ocean/time"].attrs["units"] = "days since 2000-01-01"
    with pytest.raises(AssertionError, match="write its time"):
        run(program, "members", UPWELL_CLUSTER=cluster.address)
    del store["members/ocean/time"].attrs["units"]
    run(program, "members", UPWELL_CLUSTER=cluster.address)
    assert store["members/ocean/time"][:].tolist() == store["members/ice/time"][:].tolist() == [6]


def test_c_ranks_cannot_give_one_step_two_times(cluster, prefix):
    program = compile_with_pkg_config("gcc", ROOT / "tests/cluster/two_clocks.c", "upwell", prefix)
    times = cluster.connect().create_array("discord/time", 0, "f8", dims="time")
    with pytest.raises(AssertionError):
        run(program, "discord", "6", "12", UPWELL_CLUSTER=cluster.address)
    assert times.shape == (0,)
    run(program, "discord", "6", "6", UPWELL_CLUSTER=cluster.address)
    assert times[:].tolist() == [6]


@pytest.mark.parametrize("tls", ["off", "on"])
def test_a_program_saves_its_last_step_in_a_destructor(make_cluster, prefix, tls):
    cluster = make_cluster(nodes=2, tls=tls)
    source = ROOT / "tests/cluster/at_exit.cpp"
    program = compile_with_pkg_config("g++", source, "upwell", prefix, "-std=c++20")
    for number in range(5):
        group = cluster.connect().create_group(f"late{number}")
        group.create_array("time", 0, "f8", dims="time", attrs={"units": "hours since 2027-01-06"})
        # So that whatever is freed is overwritten at once.
        tunables = "glibc.malloc.tcache_count=0:glibc.malloc.perturb=85"
        said = run(program, group.name, UPWELL_CLUSTER=cluster.address, GLIBC_TUNABLES=tunables)
        assert said.count("no_such_array") == 2
        assert group.latest() == 1
        assert group["packed"][1].tolist() == [1, -99]


def test_an_xarray_job_follows_an_mpi_model_that_is_killed(cluster, examples, tmp_path):
    def model(ranks, *words):
        return mpirun(cluster, ranks, examples / "model", *words)

    days, store = ["2027-01-06", "2027-01-07"], cluster.connect()
    job = subprocess.Popen(
        [sys.executable, EXAMPLES / "ocean_model" / "follow.py", tmp_path, *days],
        env={**os.environ, "UPWELL_CLUSTER": cluster.address},
        stdout=subprocess.PIPE,
        text=True,
    )
    try:
        with pytest.raises(AssertionError, match="Killed"):
            model(6, days[0], "16")
        broken = xr.open_dataset(store[f"forecast/{days[0]}"])
        assert broken.sizes["time"] == 15
        assert "restarting after step 12" in model(4, days[0])
        model(7, days[1])
        lines = job.communicate(timeout=120)[0].splitlines()
        assert job.returncode == 0
    finally:
        job.kill()

    wanted = np.array([*waves(25)])
    restarted, whole = (xr.open_dataset(store[f"forecast/{d}"], published=True) for d in days)
    np.testing.assert_allclose(whole.height, wanted, atol=1e-5)
    xr.testing.assert_identical(restarted.drop_vars("time"), whole.drop_vars("time"))
    assert [line.split()[0] for line in lines[24:26]] == ["2027-01-07T00"] * 2
    highest = [float(line.split()[3]) for line in lines]
    np.testing.assert_allclose(highest, np.tile(np.nanmax(wanted, (1, 2)), 2), atol=2e-5)
    assert all((tmp_path / f"{day}.png").read_bytes().startswith(b"\x89PNG") for day in days)


def test_the_following_job_outlasts_a_restart_between_its_opening_and_its_read(
    cluster, monkeypatch
):
    published = runpy.run_path(EXAMPLES / "ocean_model" / "follow.py")["published"]
    run = cluster.connect().create_group("restarting")
    run.create_array("time", 0, "f8", dims="time")
    run.create_array("height", 0, "f4", dims="time")
    run.append({"time": [0, 1], "height": [10, 11]})
    open_dataset = xr.open_dataset
    restarts = [{"time": [0.5], "height": [12]}]

    def open_and_restart(*args, **options):
        opened = open_dataset(*args, **options)
        if restarts:
            run.unpublish(1)
            run.append(restarts.pop())
        return opened

    monkeypatch.setattr(xr, "open_dataset", open_and_restart)
    hour = published(run, 1)
    assert (hour.time, hour.height) == (0.5, 12)
