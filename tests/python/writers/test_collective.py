"""Ranks hand over their tiles, and the step appears whole or not at all."""

import contextlib
import multiprocessing
import os
import subprocess
import sys
import time
import uuid

import numpy as np
import pytest

import upwell

# For ranks that must give up on an absent one, but outwait a slow sync.
PATIENCE_S = 15


@pytest.fixture
def field(store, name):
    return store.create_array(name, (0, 3, 50), "i4", dims=("time", "y", "x"), chunks=(1, 2, 16))


def join(store, ranks=3, key=None, **options):
    key, cluster = key or uuid.uuid4().hex, upwell.connect(store.address, **options)
    return [cluster.collective(key=key, rank=rank, ranks=ranks) for rank in range(ranks)]


def hand_over(steps, field, step, row, cells):
    with steps.part() as part:
        part.resize(field, time=step + 1)
        part.write(field, np.s_[step, row], cells)
        part.publish(field, step)


def test_a_step_shows_only_once_the_last_rank_has_come(store, field):
    ranks, tile = join(store), np.empty(50, "i4")
    for step in range(3):
        for row, steps in enumerate(ranks):
            time.sleep(0.05)
            assert field.shape[0] == step and all(earlier.busy for earlier in ranks[:row])
            tile[:] = 10 * step + row
            hand_over(steps, field, step, row, tile)
            tile[:] = -1
        for steps in ranks:
            steps.wait()
        assert field.latest() == step
    assert (field[...] == np.add.outer([0, 10, 20], [0, 1, 2])[..., None]).all()


def test_a_rank_that_never_comes_fails_the_others(store, field):
    ranks = join(store, timeout=PATIENCE_S)
    for row in (0, 2):
        hand_over(ranks[row], field, 0, row, 7)
    failures = []
    for row in (0, 2):
        with pytest.raises(upwell.Unavailable) as failure:
            ranks[row].wait()
        failures.append(str(failure.value))
    assert any("such as rank 1" in failure for failure in failures)
    hand_over(ranks[1], field, 0, 1, 7)
    with pytest.raises(upwell.Unavailable, match="gave the collective write up"):
        ranks[1].wait()
    assert field.shape[0] == 0


@pytest.mark.parametrize("row", [9, "raises"])
def test_a_rank_that_fails_tells_the_others_and_the_next_step_works(store, field, row):
    good, bad = join(store, ranks=2, timeout=600)
    hand_over(good, field, 0, 0, 1)
    with pytest.raises((IndexError, ZeroDivisionError)):
        with bad.part() as part:
            part.write(field, (0, row), 1 / (row == 9))
        bad.wait()
    with pytest.raises(upwell.Unavailable, match="gave the collective write up"):
        good.wait()
    for number, steps in enumerate((good, bad)):
        hand_over(steps, field, 0, number, 5)
    good.wait()
    assert field[0, :, 0].tolist() == [5, 5, 0]


def test_a_key_that_is_used_again_saves_nothing_and_says_so(store, field):
    key = uuid.uuid4().hex
    (first,), (second,) = join(store, 1, key), join(store, 1, key)
    hand_over(first, field, 0, 0, 1)
    first.wait()
    hand_over(second, field, 0, 0, 2)
    with pytest.raises(upwell.AlreadyExists, match="new key"):
        second.wait()
    assert field[0, 0, 0] == 1


OLD_RUN = """
import sys, time, upwell
cluster = upwell.connect(sys.argv[1])
field, whole_steps, key = cluster[sys.argv[2]], int(sys.argv[3]), sys.argv[4]
ranks = [cluster.collective(key=key, rank=r, ranks=2) for r in range(1 + (whole_steps >= 0))]
for step in range(max(whole_steps, 0) + 1):
    for rank, steps in enumerate(ranks[: 1 + (step < whole_steps)]):
        with steps.part() as part:
            part.write(field, (step, rank), 1)
time.sleep(0.5)
print(flush=True)
time.sleep(60)
"""


@pytest.mark.parametrize("whole_steps, killed", [(-1, True), (0, False), (1, True), (1, False)])
@pytest.mark.parametrize("order", [(0, 1), (1, 0)])
def test_a_key_that_is_used_again_never_mixes_two_runs(store, name, whole_steps, killed, order):
    """The old run has left rank 0's part waiting. With -1, its rank 1 never even started."""
    field, key = store.create_array(name, (2, 2), "i4"), store.new_key()
    command = [sys.executable, "-c", OLD_RUN, store.address, name, str(whole_steps), key]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as old:
        old.stdout.readline()
        if killed:
            old.kill()
        ranks = {}
        for rank in order:
            ranks[rank] = store.collective(key=key, rank=rank, ranks=2)
            time.sleep(0.1)
        for step in range(2):
            for rank in order:
                with ranks[rank].part() as part:
                    part.write(field, (step, rank), 2)
                time.sleep(0.1)
            for steps in ranks.values():
                with contextlib.suppress(upwell.AlreadyExists, upwell.Unavailable):
                    steps.wait()
        old.kill()
    assert (field[:, 0] == field[:, 1]).all()


LAUNCHES = [
    {"SLURM_JOB_ID": "{}"},
    {"SLURM_JOB_ID": "7", "SLURM_STEP_ID": "{}"},
    {"SLURM_JOB_ID": "7", "PMIX_NAMESPACE": "prterun-{}@1"},
    {"PBS_JOBID": "{}.server"},
    {"LSB_JOBID": "7", "LSB_JOBINDEX": "1{}"},
]


def write_as_rank(address, name, key, rank, timeout, launch):
    os.environ.update({variable: value.format(rank) for variable, value in launch.items()})
    cluster = upwell.connect(address, timeout=timeout)
    try:
        with cluster.collective(key=key, rank=rank, ranks=2) as steps, steps.part() as part:
            part.write(cluster[name], rank, 1)
    except (upwell.Unavailable, upwell.InvalidArgument) as error:
        return repr(error)
    return "saved"


def in_two_processes(store, name, key, timeout, launch=None):
    calls = [(store.address, name, key, rank, timeout, launch or {}) for rank in range(2)]
    with multiprocessing.get_context("fork").Pool(2, maxtasksperchild=1) as processes:
        return processes.starmap(write_as_rank, calls, chunksize=1)


@pytest.fixture
def no_launcher(monkeypatch):
    for variable in list(os.environ):
        if variable.startswith(("SLURM_", "PBS_", "LSB_", "FLUX_", "PMI")):
            monkeypatch.delenv(variable)


@pytest.mark.parametrize("launch", [{}, {"TORCHELASTIC_RUN_ID": "none"}], ids=str)
@pytest.mark.parametrize("key", ["run 1", "0123456789abcdef"])
def test_a_chosen_key_joins_no_two_processes(store, name, no_launcher, monkeypatch, key, launch):
    """Rank 0 may be of one job, and rank 1 of another."""
    array = store.create_array(name, 2, "i4")
    join(store, 2, name)  # The children inherit all that this process knows of itself.
    for variable, value in launch.items():
        monkeypatch.setenv(variable, value)
    outcomes = in_two_processes(store, name, key, timeout=2)
    assert all("Cluster.new_key()" in outcome for outcome in outcomes), outcomes
    assert array[:].tolist() == [0, 0]


@pytest.mark.parametrize("launch", LAUNCHES, ids="+".join)
def test_two_programs_of_one_job_are_refused_a_chosen_key(store, name, launch):
    array = store.create_array(name, 2, "i4")
    shared = {variable: value.format(0) for variable, value in launch.items()}
    for outcome in in_two_processes(store, name, name, 3600, shared):
        assert "InvalidArgument" in outcome and "Cluster.new_key()" in outcome
    assert array[:].tolist() == [0, 0]


def test_a_chosen_key_joins_the_ranks_of_one_process_in_a_job(store, field, monkeypatch):
    monkeypatch.setenv("SLURM_JOB_ID", "7")
    ranks = join(store, 2, field.name)
    for row, steps in enumerate(ranks):
        hand_over(steps, field, 0, row, 1)
    for steps in ranks:
        steps.wait()
    assert (field[0, :2] == 1).all()


@pytest.mark.parametrize("launch", [{}, *LAUNCHES], ids="+".join)
def test_an_issued_key_joins_processes_of_any_jobs(store, name, no_launcher, launch):
    array = store.create_array(name, 2, "i4")
    assert in_two_processes(store, name, store.new_key(), 60, launch) == ["saved", "saved"]
    assert array[:].tolist() == [1, 1]


def test_a_run_whose_key_is_disputed_writes_no_more(store, field):
    """For all that anyone knows, its two ranks are of two jobs."""
    ranks = join(store, 2, field.name)
    for row, steps in enumerate(ranks):
        hand_over(steps, field, 0, row, 1)
    for steps in ranks:
        steps.wait()
    other = store.collective(key=field.name, rank=1, ranks=2)
    for step in (0, 1):
        hand_over(other, field, step, 1, 2)
        with pytest.raises(upwell.AlreadyExists, match="new key"):
            other.wait()
    for step in (1, 2, 3):
        for row, steps in enumerate(ranks):
            hand_over(steps, field, step, row, 1)
        for steps in ranks:
            with pytest.raises(upwell.AlreadyExists, match="new key"):
                steps.wait()
    assert field[:, :, 0].tolist() == [[1, 1, 0]]


def test_ranks_that_miss_each_other_meet_at_the_next_write(store, field):
    cluster = upwell.connect(store.address, timeout=PATIENCE_S)
    early = cluster.collective(key=field.name, rank=0, ranks=2)
    hand_over(early, field, 0, 0, 1)
    with pytest.raises(upwell.Unavailable, match="such as rank 1"):
        early.wait()
    late = cluster.collective(key=field.name, rank=1, ranks=2)
    hand_over(late, field, 0, 1, 1)
    with pytest.raises(upwell.Unavailable, match="gave the collective write up"):
        late.wait()
    with early, late:
        hand_over(early, field, 0, 0, 5)
        hand_over(late, field, 0, 1, 5)
    assert field[0, :, 0].tolist() == [5, 5, 0]


UNWAITED = """
import multiprocessing, sys, upwell

def model():
    cluster = upwell.connect(sys.argv[1])
    steps = cluster.collective()
    with steps.part() as part:
        part.write(cluster[sys.argv[2]], int(sys.argv[3]), 6)
    print("done")
    return steps

{}
"""
IN_CHILD = """
child = multiprocessing.get_context("fork").Process(target=model)
child.start(), child.join(), sys.exit(child.exitcode)
"""
HANDLED = "try: model().close()\nexcept IndexError: pass"


@pytest.mark.parametrize(
    "step, ending, status",
    [
        (0, "model()", 0),
        (1, "model()", 1),
        (1, "kept = model(); sys.exit(0)", 1),
        (1, "model(); sys.exit(3)", 3),
        (1, IN_CHILD, 1),
        (1, HANDLED, 0),
    ],
)
def test_a_failure_that_nobody_waited_for_fails_the_program(store, name, step, ending, status):
    array = store.create_array(name, (1,), "i4")
    command = [sys.executable, "-c", UNWAITED.format(ending), store.address, name, str(step)]
    done = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert (done.returncode, done.stdout) == (status, "done\n")
    assert ("nobody waited for" in done.stderr) == bool(status)
    assert array[0] == (0 if step else 6)


MODEL = """
import os, sys, numpy as np, upwell
from mpi4py import MPI

cluster, rank = upwell.connect(sys.argv[1]), MPI.COMM_WORLD.rank
field, steps = cluster[sys.argv[2]], cluster.collective(MPI.COMM_WORLD)
for step in range(5):
    with steps.part() as part:
        part.resize(field, time=step + 1)
        part.write(field, np.s_[step, rank], np.full(50, 1 + step))
        if (step, rank) == (3, 1):
            steps.wait()
            os.kill(os.getpid(), 9)
"""


def test_a_rank_that_is_killed_under_mpirun_leaves_only_whole_steps(store, field):
    mpirun = ["mpirun", "--allow-run-as-root", "--oversubscribe", "-n", "3"]
    local = ["--mca", "pml", "ob1", "--mca", "btl", "self,vader"]
    command = [*mpirun, *local, sys.executable, "-c", MODEL, store.address, field.name]
    done = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert "Killed" in done.stderr + done.stdout
    assert field.shape[0] == 3 and (field[...].T == [1, 2, 3]).all()


def test_the_ranks_together_may_touch_more_chunks_than_one_write():
    """Each touches all 3,000 chunks, so they count as often as the real step's six variables."""
    cells = np.arange(98 * 3000, dtype="i4").reshape(1, 98, 3000)
    dims = ("time", "y", "x")
    with upwell.local_cluster(nodes=2) as store:
        array = store.create_array("a", cells.shape, "i4", dims=dims, chunks=(1, 98, 1))
        ranks = join(store, ranks=98)
        for row, steps in enumerate(ranks):
            with steps.part() as part:
                part.write(array, np.s_[0, row], cells[0, row])
        for steps in ranks:
            steps.wait()
        assert (array[...] == cells).all()
