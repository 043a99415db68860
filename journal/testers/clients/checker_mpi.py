"""Models in C, Fortran and mpi4py take turns at one run, while jobs and nodes are killed (T1-T3).

Each job restarts from an earlier step, on another number of ranks, perhaps with other times. A
reader checks that no step is torn or under another job's time, and that confirmed steps stay.
Arguments: SEED SECONDS, and `plant` to prove that a torn step is caught.
"""

import collections
import contextlib
import random
import subprocess
import sys
import time

import numpy as np
import psutil
from lib import MPIRUN, NUMBERS, PLANT, ROOT, build, cluster, faults, main

import upwell

SEED, SECONDS = NUMBERS or (1, 60)
C = r"""
#include <stdio.h>
#include <stdlib.h>
#include <upwell/upwell_mpi.h>
#define DO(call) if (call) { fprintf(stderr, "FAILED %s\n", upwell_error()); exit(1); }
int main(int argc, char** argv) {
  int rank, ranks, first = atoi(argv[1]), job = atoi(argv[2]);
  static double cells[600 * 60];
  upwell_cluster* c; upwell_group* run; upwell_array* a[2]; upwell_transaction* part;
  MPI_Init(0, 0); MPI_Comm_rank(MPI_COMM_WORLD, &rank); MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  DO(upwell_connect(0, 0, &c)) DO(upwell_group_open(c, "run", &run))
  DO(upwell_open(c, "run/u", a)) DO(upwell_open(c, "run/v", a + 1))
  DO(upwell_transaction_begin(c, &part)) DO(upwell_transaction_share_mpi(part, MPI_COMM_WORLD))
  for (int step = first, rows = 60 / ranks; step < first + 30; ++step) {
    upwell_box box = {3, {step, rank, 0}, {1, rows, 600}, {1, ranks, 1}};
    for (int v = 0; v < 2; ++v) {
      for (int i = 0; i < rows * 600; ++i) cells[i] = job * 1e5 + step + v * .5;
      DO(upwell_transaction_write(part, a[v], &box, "float64", cells, rows * 4800))
    }
    if (rank == 0) DO(upwell_transaction_append(part, run, step, 1000 * step - job / 2))
    DO(upwell_transaction_start(part))
    printf("%d\n", step); fflush(stdout);
  }
  DO(upwell_transaction_wait(part))
  printf("%d\n", first + 30);
  MPI_Finalize();
}
"""
FORTRAN = """
program model
  use mpi_f08
  use upwell
  use upwell_mpi
  implicit none
  type(upwell_cluster) :: c
  type(upwell_group) :: run
  type(upwell_array) :: u, v
  type(upwell_transaction) :: part
  real(8), save :: cells(0:601, 60)
  integer :: rank, ranks, first, job, step, rows
  character(20) :: word
  call MPI_Init(); call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks); rows = 60/ranks
  call get_command_argument(1, word); read (word, *) first
  call get_command_argument(2, word); read (word, *) job
  call c%connect(); call c%open(run, "run"); call c%open(u, "run/u"); call c%open(v, "run/v")
  call c%begin(part); call upwell_share(part, MPI_COMM_WORLD)
  do step = first, first + 29
    call part%append(run, step + 1, time=1000*step - job/2)
    cells(1:600, :) = job*1d5 + step
    call part%write(u, cells(1:600, :rows), [1, rank*rows + 1, step + 1])
    call part%write(v, cells(1:600, :rows) + .5d0, [1, rank*rows + 1, step + 1])
    call part%start()
    print '(i0)', step; flush (6)
  end do
  call part%wait()
  print '(i0)', first + 30
  call MPI_Finalize()
end program
"""
PYTHON = """
import os, sys, numpy as np, upwell
from mpi4py import MPI
comm, c = MPI.COMM_WORLD, upwell.connect()
first, job = map(int, sys.argv[1:])
run, arrays, cells = c["run"], [c["run/u"], c["run/v"]], np.empty((60, 600 // comm.size))
with c.collective(comm) as steps:
    for step in range(first, first + 30):
        with steps.part() as part:
            part.resize(run, time={"time": [1000 * step - job // 2]})
            for v, array in enumerate(arrays):
                cells[:] = job * 1e5 + step + v * .5
                part.write(array, np.s_[step, :, comm.rank :: comm.size], cells)
            part.publish(run, step)
        os.write(1, b"%d\\n" % step)
os.write(1, b"%d\\n" % (first + 30))
"""


def inspect(run, start, counts):
    """The job that wrote each published step."""
    jobs = {}
    with run.snapshot() as frozen:
        u, v, times, latest = frozen["u"], frozen["v"], frozen["time"][:], frozen.latest()
        for step in range(start, 0 if latest is None else latest + 1):
            found = np.unique([u[step] - step, v[step] - step - 0.5]) / 1e5
            counts["steps read"] += 1
            if len(found) != 1 or times[step] != 1000 * step - found[0] // 2:
                counts["wrong"] += 1
                print("WRONG step", step, found, times[step])
            jobs[step] = found[0]
    return jobs


def check():
    counts, chance, known = collections.Counter(), random.Random(SEED), {}
    with cluster(3) as (c, folder):
        models = [
            [build(folder, "in_c.c", C)],
            [build(folder, "in_f.f90", FORTRAN, ROOT / "fortran/upwell_mpi.f90")],
            [sys.executable, "-c", PYTHON],
        ]
        run, dims = c.create_group("run"), ("time", "y", "x")
        run.create_array("time", 0, "f8", dims="time")
        for name in "uv":
            run.create_array(name, (0, 60, 600), "f8", dims=dims, chunks=(3, 25, 256))
        end = time.monotonic() + SECONDS
        with faults(folder, counts):
            while time.monotonic() < end:
                job = counts["jobs"] = counts["jobs"] + 1
                if (first := max(0, len(known) - chance.randrange(30))) < len(known):
                    run.unpublish(first)
                words = [chance.randint(1, 3), *chance.choice(models), first, job]
                pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
                process = psutil.Popen([*MPIRUN, *map(str, words)], **pipes)
                kill_at, killed = first + chance.randrange(1, 60), False
                while process.poll() is None:
                    with contextlib.suppress(upwell.Unavailable, psutil.NoSuchProcess):
                        latest = run.latest() or 0
                        if latest >= kill_at and not killed and (ranks := process.children()):
                            chance.choice(ranks).kill()
                            killed = True
                        inspect(run, max(0, latest - 1), counts)
                output, errors = process.communicate()
                counts["jobs killed"] += killed
                if process.returncode and not killed:
                    counts["jobs failed"] += 1
                    print(errors[:800])
                stop = max(map(int, filter(str.isdigit, output.splitlines())), default=first)
                counts["steps confirmed"] += stop - first
                wanted = {s: known[s] if s < first else job for s in range(stop)}
                if PLANT and stop:
                    run["u"][stop - 1, 0] = 0
                time.sleep(killed)
                known = inspect(run, 0, counts)
                if not wanted.items() <= known.items():
                    counts["wrong"] += 1
                    print("LOST", sorted(wanted.items() - known.items()))
    print(dict(counts))
    return counts["wrong"]


main(check)
