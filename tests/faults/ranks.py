"""Collective writes, and the check that their ranks are told one outcome."""

import itertools
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
from history import OK, UNKNOWN
from roles import Client, persist
from scenes import Box

import upwell

TOO_EARLY = "needs all nodes to be upgraded"
ABANDONED = "Abandoned"
MPI_RANKS, FIRST_MPI_CLIENT = 3, 100_000
OPEN_MPI_PERMITS = [
    *("OMPI_ALLOW_RUN_AS_ROOT", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM"),
    *("OMPI_MCA_rmaps_base_oversubscribe", "OMPI_MCA_mpi_yield_when_idle"),
]


class Conductor(Client):
    def conductor(self):
        """Each rank has a row of atoms, and connections of its own. They are enough to make a
        crowd, whose writes the nodes forward. Now and then one rank is late, or gives up."""
        scene, ranks = self.scene, range(self.scene.atoms[1])
        key = f"run{next(self.record.ids)}"
        clusters = [persist(self.connect_apart, rank) for rank in ranks]
        arrays = [persist(scene.open, persist(own.open, scene.name)) for own in clusters]
        sides = [clusters[rank].collective(key=key, rank=rank, ranks=len(ranks)) for rank in ranks]

        def write(rank, shape, number, late, quitter):
            rows = slice(rank, rank + 1)
            box = Box(shape.array, shape.time, rows, shape.columns, shape.parity)
            time.sleep(0.5 * (rank == late))
            try:
                with sides[rank].part() as part:
                    part.write(arrays[rank][box.array], scene.index(box), scene.cells(box, number))
                    if rank == quitter:
                        raise InterruptedError
                sides[rank].wait()
            except InterruptedError:
                return ABANDONED, ""
            except upwell.Error as error:
                return refusal(error)
            return OK, time.monotonic_ns()

        with ThreadPoolExecutor(len(ranks)) as pool:
            while True:
                shape = scene.draw(self.rng)
                whole = Box(shape.array, shape.time, slice(None), shape.columns, shape.parity)
                odd_ones = [self.rng.randrange(20 * len(ranks)) for _ in range(2)]
                op = self.record.begin("write", mask=scene.mask(whole))
                calls = [pool.submit(write, rank, shape, op.id, *odd_ones) for rank in ranks]
                conclude(self.record, op, [call.result() for call in calls])
                yield

    def launcher(self):
        """Runs one MPI job after another. Each ends when one of its ranks is killed."""
        job = [sys.executable, Path(__file__).with_name("mpi_job.py"), self.cluster.address]
        job += [str(self.site.timeout), self.record.path.parent, self.scene.name]
        anywhere = dict.fromkeys(OPEN_MPI_PERMITS, "1")
        for client in itertools.count(FIRST_MPI_CLIENT):
            words = ["mpirun", "-n", str(MPI_RANKS), *job, str(client)]
            with subprocess.Popen(
                words, env=os.environ | anywhere, stdout=subprocess.DEVNULL
            ) as mpirun:
                try:
                    for _ in range(self.rng.randint(50, 300)):
                        assert mpirun.poll() is None, "the MPI job ended by itself"
                        yield
                finally:
                    below = psutil.Process(mpirun.pid).children(recursive=True)
                    ranks = [process for process in below if not process.children()]
                    self.rng.choice(ranks).kill() if ranks else mpirun.kill()


def refusal(error):
    return "Unavailable" if TOO_EARLY in str(error) else type(error).__name__, str(error)


def conclude(record, op, answers):
    """The first rank to be told binds all readers, and so does any rank that is refused."""
    outcomes = op.facts["ranks"] = sorted({outcome for outcome, _ in answers})
    if OK in outcomes:
        op.outcome, op.end = min(answer for answer in answers if answer[0] == OK)
    else:
        op.end, op.facts["errors"] = time.monotonic_ns(), sorted({text for _, text in answers})
        refusals = set(outcomes) - {UNKNOWN}
        op.outcome = min(refusals - {"Unavailable", ABANDONED} or refusals or {UNKNOWN})
    record.save(op)


def check_ranks(ops):
    """Yields a sentence for each violation."""
    for op in ops:
        if op.outcome == OK and set(op.facts.get("ranks", ())) - {OK, UNKNOWN}:
            yield f"ranks were told different outcomes: {op}"
