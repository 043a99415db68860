"""Under mpirun: ranks gather tiles so that a few write whole chunks, or write collectively."""

import json
import time

import numpy as np
from mpi4py import MPI
from support.values import count_wrong, values

import upwell

TILE, SIDE, STEPS = 32, 4, 12  # SIDE x SIDE tiles make a chunk.
world, cluster = MPI.COMM_WORLD, upwell.connect()
column, place = divmod(world.rank, SIDE**2)
shape, edge = (4, 2 * STEPS, 8, SIDE * TILE, world.size // SIDE * TILE), SIDE * TILE
if world.rank == 0:
    layout = {"dims": ["v", "time", "z", "y", "x"], "partition": ["v", "y", "x"]}
    cluster.create_array("exchange", shape, "f4", chunks=(1, 1, 8, edge, edge), **layout)
world.Barrier()
array, group, steps = cluster["exchange"], world.Split(column), cluster.collective(world)
y, x = place // SIDE * TILE, column * edge + place % SIDE * TILE
gathered = np.empty((SIDE, SIDE, 4, 1, 8, TILE, TILE), "f4")
figures = {"exchange": [], "collective": []}
for step in range(2 * STEPS):
    box = np.s_[:, step : step + 1, :, y : y + TILE, x : x + TILE]
    cells, how = values(shape, box), list(figures)[step % 2]
    start = world.bcast(time.time() + 0.3)
    time.sleep(max(0, start - time.time()))
    began = time.time()
    if how == "exchange":
        group.Gather(cells, gathered)
        if place == 0:
            whole = gathered.transpose(2, 3, 4, 0, 5, 1, 6).reshape(4, 1, 8, edge, edge)
            array[:, step : step + 1, :, :, x : x + edge] = whole
        blocked = time.time() - began
    else:
        with steps.part() as part:
            part.write(array, box, cells)
        blocked = time.time() - began
        steps.wait()
    saved = time.time() - start
    time.sleep(max(0, start + 0.7 - time.time()))  # MPI spins while it waits.
    figures[how].append([world.allreduce(s, MPI.MAX) for s in (saved, blocked)])
    assert count_wrong(shape, box, array[box]) == 0
if world.rank == 0:
    print(json.dumps({how: np.median(rows, 0).round(4).tolist() for how, rows in figures.items()}))
    cluster.delete("exchange")
