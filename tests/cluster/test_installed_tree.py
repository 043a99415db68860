"""C, C++, Fortran and MPI programs build against an installed tree, and work."""

import os
import shlex
import subprocess
import sys

import numpy as np
import pytest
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


@pytest.mark.parametrize("level", ["-O0", "-O2"])
def test_fortran_moves_the_right_cells_in_every_form_of_argument(cluster, prefix, level):
    source = ROOT / "tests" / "cluster" / "fortran_forms.F90"
    options = level, "-ffree-line-length-none"
    program = compile_with_pkg_config("gfortran", source, "upwell-fortran", prefix, *options)
    run(program, UPWELL_CLUSTER=cluster.address)
    cluster.connect().delete("forms")


def test_a_python_job_follows_the_mpi_model(cluster, examples):
    job = subprocess.Popen(
        [sys.executable, EXAMPLES / "ocean_model" / "follow.py"],
        env={**os.environ, "UPWELL_CLUSTER": cluster.address},
        stdout=subprocess.PIPE,
        text=True,
    )
    try:
        mpirun = ["mpirun", "--allow-run-as-root", "--oversubscribe", "-n", "7"]
        shared_memory_only = ["--mca", "pml", "ob1", "--mca", "btl", "self,vader"]
        run(*mpirun, *shared_memory_only, examples / "model", UPWELL_CLUSTER=cluster.address)
        lines = job.communicate(timeout=120)[0].splitlines()
    finally:
        job.kill()

    lat, lon = np.ogrid[1:181, 1:361]
    heat = np.where((lon - 120) ** 2 + (lat - 90) ** 2 < 40**2, 30.0, 4.0)
    stored = cluster.connect()["temperature"]
    assert len(lines) == 24
    for step, line in enumerate(lines):
        np.testing.assert_allclose(stored[step], heat, rtol=1e-5)
        assert float(line.split()[3]) == pytest.approx(heat.mean(), abs=1e-3)
        heat = 0.2 * (heat + sum(np.roll(heat, by, axis) for by in (1, -1) for axis in (0, 1)))
