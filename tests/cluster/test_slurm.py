"""deploy/slurm.sbatch, on a real Slurm whose machines fail."""

import os
import shutil
import subprocess
import sys

import pytest
from harness import ROOT, wait_until
from local_slurm import LocalSlurm

pytestmark = pytest.mark.skipif(
    not all(map(shutil.which, ["slurmctld", "slurmd", "sbatch", "unshare", "ip"]))
    or subprocess.run(["unshare", "--net", "true"]).returncode != 0,
    reason="needs Slurm, and the right to make namespaces",
)

# Writes step after step until a file tells it to stop, and notes each acknowledgement.
WRITER = """
import pathlib, time, upwell
steps = upwell.connect().create_array("steps", (100_000, 64), "int32", chunks=(1, 8))
with open("acknowledged", "a", buffering=1) as notes:
    for step in range(100_000):
        steps[step] = step + 1
        print(step, file=notes)
        time.sleep(0.05)
        if pathlib.Path("enough").exists():
            break
"""

# Writes on for a while after SIGTERM, as a model that saves a checkpoint does, or else for ever.
SLOW_TO_STOP = """
import math, signal, sys, time, upwell
last = math.inf
def stop(*_):
    global last
    last = min(last, step + float(sys.argv[1]))
signal.signal(signal.SIGTERM, stop)
steps = upwell.connect().create_array("steps", (100_000, 64), "int32", chunks=(1, 8))
with open("acknowledged", "a", buffering=1) as notes:
    for step in range(100_000):
        steps[step] = step + 1
        print(step, file=notes)
        time.sleep(0.05)
        if step >= last:
            break
print("saved")
"""

READER = """
import numpy as np, upwell
count = len(open("acknowledged").readlines())
assert (upwell.connect()["steps"][:count] == np.arange(1, count + 1)[:, None]).all()
print("all there")
"""

GRANTER = """
import os, shutil, subprocess, upwell
upwell.connect().create_array("open/a", 1, "int32")[0] = 7
shutil.copytree(os.environ["UPWELL_CREDENTIALS"] + "/../reader", "reader")
for user in ("ana", "bo"):
    name = f'"{user}" at  sea'
    subprocess.run(["upwell", "user", "add", name, "--read", "open", "--out", user], check=True)
subprocess.run(["upwell", "user", "revoke", name], check=True)
print("granted")
"""

ANALYSTS = """
import upwell
address = open("shared/address").read().strip()
for who in ("reader", "ana", "bo"):
    try:
        print(who, "reads", upwell.connect(address, credentials=who)["open/a"][0])
    except upwell.PermissionDenied:
        print(who, "is refused")
"""


@pytest.fixture
def slurm(tmp_path, request):
    slurm = LocalSlurm(tmp_path, getattr(request, "param", 4))
    slurm.environment |= {"UPWELL_MEMORY": "128MiB", "UPWELL_DISK": "256MiB"}
    (tmp_path / "writer.py").write_text(WRITER)
    (tmp_path / "slow_to_stop.py").write_text(SLOW_TO_STOP)
    (tmp_path / "reader.py").write_text(READER)
    (tmp_path / "acknowledged").touch()
    try:
        slurm.boot_all()
        yield slurm
    finally:
        slurm.destroy()


def submit(slurm, script, options="", launcher=""):
    batch = ROOT / "deploy/slurm.sbatch"
    command = f"{launcher} {sys.executable} {script}"
    return slurm.run(f"sbatch --parsable {options} {batch} shared {command}")


def output_at_end(slurm, job):
    wait_until(lambda: not slurm.run(f"squeue --noheader --job {job} --states PD,R,CF"), 180)
    return (slurm.dir / f"slurm-{job}.out").read_text()


def await_more_writes(slurm):
    notes = slurm.dir / "acknowledged"
    before = notes.read_text().count("\n")
    wait_until(lambda: notes.read_text().count("\n") > before + 20)


def await_archived(slurm):
    wait_until(lambda: not os.path.lexists(slurm.dir / "shared/in-use"), 120)


def read_back(slurm, options):
    return output_at_end(slurm, submit(slurm, "reader.py", options))


def test_the_job_goes_on_without_a_machine(slurm):
    job = submit(slurm, "writer.py")
    await_more_writes(slurm)
    slurm.fail("n3")
    wait_until(lambda: slurm.run(f"squeue --noheader --job {job} --format %N") != "n[1-4]")
    await_more_writes(slurm)
    (slurm.dir / "enough").touch()
    output_at_end(slurm, job)
    assert "ExitCode=0:0" in slurm.run(f"scontrol show job {job}")
    assert "all there" in read_back(slurm, "--nodes 3")


def test_the_writes_are_archived_if_the_machine_of_the_script_fails(slurm):
    submit(slurm, "writer.py", launcher="srun --overlap --no-kill -N1 -n1 -w n4")
    await_more_writes(slurm)
    slurm.fail("n1")
    await_archived(slurm)
    assert "all there" in read_back(slurm, "--nodes 3")


def test_access_outlasts_a_job(slurm):
    (slurm.dir / "first.py").write_text(GRANTER)
    (slurm.dir / "second.py").write_text(ANALYSTS)
    assert "granted" in output_at_end(slurm, submit(slurm, "first.py", "--nodelist=n[1-3] -N3"))
    output = output_at_end(slurm, submit(slurm, "second.py", "--nodelist=n[2-4] -N3"))
    assert "reader reads 7\nana reads 7\nbo is refused\n" in output


def test_a_cancelled_job_archives_its_writes(slurm):
    job = submit(slurm, "writer.py")
    await_more_writes(slurm)
    slurm.run(f"scancel {job}")
    await_archived(slurm)
    assert "all there" in read_back(slurm, "--nodes 3")


def test_a_cancelled_job_archives_what_its_model_writes_as_it_stops(slurm):
    job = submit(slurm, "slow_to_stop.py 40")
    await_more_writes(slurm)
    slurm.run(f"scancel {job}")
    await_archived(slurm)
    assert "all there" in read_back(slurm, "--nodes 3")
    assert "flush has ended" in output_at_end(slurm, job)


def test_the_time_limit_reaches_a_model_under_a_shell_script(slurm):
    (slurm.dir / "wrapper.sh").write_text('"$@"\necho done\n')
    job = submit(slurm, "slow_to_stop.py 40", launcher="bash wrapper.sh")
    await_more_writes(slurm)
    slurm.run(f"scancel --batch --signal=TERM {job}")  # As Slurm does ahead of the limit.
    assert "saved" in output_at_end(slurm, job)
    assert "all there" in read_back(slurm, "--nodes 3")


def test_the_time_limit_lets_a_model_under_srun_save(slurm):
    job = submit(slurm, "slow_to_stop.py 40", launcher="srun --overlap -N1 -n1")
    await_more_writes(slurm)
    slurm.run(f"scancel --batch --signal=TERM {job}")
    assert "saved" in output_at_end(slurm, job)


def stall(slurm, verb):
    """Has `upwell VERB` hang for as long as the file that this gives exists."""
    real = shutil.which("upwell", path=slurm.environment["PATH"])
    gate, wrapper = slurm.dir / "gate", slurm.dir / "stalling/upwell"
    wrapper.parent.mkdir()
    wrapper.write_text(
        f'#!/bin/bash\nwhile [[ "$*" == "{verb}"* && -e {gate} ]]; do\n'
        f'touch {gate}.reached; sleep 0.1; done\nexec {real} "$@"\n'
    )
    wrapper.chmod(0o755)
    gate.touch()
    slurm.environment["PATH"] = f"{wrapper.parent}:{slurm.environment['PATH']}"
    return gate


def test_jobs_that_end_as_they_start_leave_the_arrays_and_users_to_the_next(slurm):
    (slurm.dir / "first.py").write_text(GRANTER)
    (slurm.dir / "second.py").write_text(ANALYSTS)
    assert "granted" in output_at_end(slurm, submit(slurm, "first.py"))
    gate = stall(slurm, "user resume")
    job = submit(slurm, "second.py")
    wait_until(gate.with_suffix(".reached").exists, 180)
    slurm.run(f"scancel {job}")
    await_archived(slurm)
    gate.unlink()
    assert "ana reads 7\nbo is refused" in output_at_end(slurm, submit(slurm, "second.py"))


def test_a_job_whose_script_fails_amid_its_recovery_leaves_the_directory_usable(slurm):
    (slurm.dir / "first.py").write_text(GRANTER)
    (slurm.dir / "second.py").write_text(ANALYSTS)
    assert "granted" in output_at_end(slurm, submit(slurm, "first.py"))
    gate = stall(slurm, "recover")
    submit(slurm, "second.py", "--no-requeue")
    wait_until(gate.with_suffix(".reached").exists, 180)
    slurm.fail("n1")
    gate.unlink()
    await_archived(slurm)
    assert "ana reads 7" in output_at_end(slurm, submit(slurm, "second.py", "--nodes 3"))


def test_a_writer_that_outlives_the_command_is_refused(slurm):
    (slurm.dir / "detach.sh").write_text('setsid "$@" &\nuntil [ -e enough ]; do sleep 0.1; done\n')
    job = submit(slurm, "slow_to_stop.py inf", launcher="bash detach.sh")
    await_more_writes(slurm)
    (slurm.dir / "enough").touch()
    assert "takes no changes" in output_at_end(slurm, job)
    assert "all there" in read_back(slurm, "--nodes 3")


def test_a_job_that_wrote_nothing_leaves_its_directory_usable(slurm):
    output_at_end(slurm, submit(slurm, "mistyped.py"))
    (slurm.dir / "second.py").write_text(GRANTER)
    assert "granted" in output_at_end(slurm, submit(slurm, "second.py"))


def strand_writes(slurm):
    job = submit(slurm, "writer.py", "--no-requeue --nodelist=n[1-4]")
    await_more_writes(slurm)
    slurm.fail("n1", "n2", "n3", "n4")
    slurm.run(f"scancel {job}")
    slurm.boot_all()


@pytest.mark.parametrize("slurm", [5], indirect=True)
def test_a_job_on_the_same_machines_gets_stranded_writes_back(slurm):
    strand_writes(slurm)
    assert "--nodelist=n[1-4]" in read_back(slurm, "--nodes 3 --nodelist=n[3-5]")
    assert "all there" in read_back(slurm, "--nodelist=n[1-4]")


def test_stranded_writes_come_back_although_one_machine_does_not(slurm):
    strand_writes(slurm)
    assert "all there" in read_back(slurm, "--nodes 3 --exclude n2")


def test_a_job_says_at_once_that_the_disks_with_stranded_writes_were_wiped(slurm):
    strand_writes(slurm)
    for scratch in slurm.dir.glob("n?/upwell-*"):
        shutil.rmtree(scratch)
    assert "To go on without them" in read_back(slurm, "--nodelist=n[1-4]")


def test_a_cancelled_job_archives_its_writes_although_a_machine_of_etcd_has_failed(slurm):
    job = submit(slurm, "writer.py")
    await_more_writes(slurm)
    slurm.fail("n3")
    wait_until(lambda: slurm.run(f"squeue --noheader --job {job} --format %N") != "n[1-4]")
    await_more_writes(slurm)
    slurm.run(f"scancel {job}")
    await_archived(slurm)
    assert "all there" in read_back(slurm, "--nodes 3")
