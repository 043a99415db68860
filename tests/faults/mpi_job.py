"""An MPI job that makes collective writes until it is killed. See `Conductor.launcher`.

mpirun -n RANKS python mpi_job.py ADDRESS TIMEOUT RECORDS SCENE CLIENT
"""

import random
import sys
import time
from dataclasses import replace
from pathlib import Path

from history import OK, Recorder
from mpi4py import MPI
from ranks import conclude, refusal
from roles import persist
from scenes import SCENES

import upwell


def write_behind(side, array, scene, boxes, numbers):
    """Hands over each part while the last is under way. Gives what it was told of each."""
    answers = []

    def learn():
        try:
            side.wait()
            answers.append((OK, time.monotonic_ns()))
        except upwell.Error as error:
            answers.append(refusal(error))

    for count, (box, number) in enumerate(zip(boxes, numbers, strict=True)):
        with side.part() as part:
            part.write(array, scene.index(box), scene.cells(box, number))
            if count:
                learn()
    learn()
    return answers


def main(address, timeout, records, name, client):
    comm, scene, rng = MPI.COMM_WORLD, SCENES[name], random.Random(client)
    cluster = persist(lambda: upwell.connect(address, timeout=float(timeout)))
    array, side = persist(cluster.open, f"{name}/a0"), cluster.collective(comm)
    height = scene.atoms[1] // comm.size
    rows = slice(comm.rank * height, (comm.rank + 1) * height)
    record = comm.rank == 0 and Recorder(Path(records), name, int(client))
    while True:
        wholes = [replace(scene.draw(rng), rows=slice(None)) for _ in range(rng.randint(1, 3))]
        ops = record and [record.begin("write", mask=scene.mask(box), mpi=1) for box in wholes]
        numbers = comm.bcast(ops and [op.id for op in ops])
        boxes = [replace(box, rows=rows) for box in wholes]
        answers = comm.gather(write_behind(side, array, scene, boxes, numbers))
        for count, op in enumerate(ops or ()):
            conclude(record, op, [told[count] for told in answers])
        time.sleep(rng.uniform(0, 0.2))


if __name__ == "__main__":
    main(*sys.argv[1:])
