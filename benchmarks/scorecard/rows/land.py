"""What land costs in a full memory, and on the way to a reader."""

import os
from functools import partial
from pathlib import Path

import numpy as np
from support import command

import upwell
from scorecard.row import Figure, Results, Row, Trial

CHUNKS = (1, 8, 256, 256)
NODES, MEMORY_MIB, STEPS, READS = 2, 512, 768, 1500


def processor_s(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def full_memory(land: float, trial: Trial) -> Results:
    """Parts of chunks are read at random from an array of one and a half times the memory."""
    random = np.random.default_rng(trial.seed)
    y, x = np.ogrid[: CHUNKS[2], : CHUNKS[3]]
    depth = np.sin(x / random.uniform(15, 30)) + np.cos((x + y) / random.uniform(15, 30))
    water = random.random(CHUNKS[1:], "float32")
    shares = random.uniform(0.5 * land, 1.5 * land, 16)
    kinds = [np.where(depth < np.quantile(depth, share), np.nan, water) for share in shares]
    flags = f"--nodes={NODES}", f"--memory={MEMORY_MIB}MiB", "--disk=4GiB", "--tls=on"
    with command.running_cluster(trial.work / "cluster", *flags) as address:
        cluster = upwell.connect(address)
        array = cluster.create_array("a", (STEPS, *CHUNKS[1:]), "float32", chunks=CHUNKS)
        for step in range(STEPS):
            array[step] = kinds[step % len(kinds)]
        cluster.flush()

        def read() -> int:
            step, top, left = map(int, random.integers(0, (STEPS, 96, 96)))
            key = np.s_[:, top : top + 160, left : left + 160]
            cells = array[(step, *key)]
            if cells.tobytes() != kinds[step % len(kinds)][key].tobytes():
                raise AssertionError(f"step {step} has wrong cells")
            return int(cells.nbytes)

        for _ in range(READS):
            read()
        status = command.status(address)
        pids, before = {node["pid"] for node in status["nodes"]}, status["totals"]
        began_s = sum(map(processor_s, pids))
        read_bytes = sum(read() for _ in range(READS))
        spent_s = sum(map(processor_s, pids)) - began_s
        after = command.status(address)["totals"]
    return {
        "reads from memory": 100 * (after["reads_ready"] - before["reads_ready"]) / READS,
        "images": after["memory_image_bytes_now"] / 2**20,
        "sent over read": (after["sent_bytes"] - before["sent_bytes"]) / read_bytes,
        "nodes' time": 1e9 * spent_s / read_bytes,
    }


def figures(ready: float, sent: float) -> tuple[Figure, ...]:
    return (
        Figure("reads from memory", "%", at_least=ready),
        Figure("images", "MiB", limit=NODES * MEMORY_MIB),
        Figure("sent over read", "", at_most=sent),
        Figure("nodes' time", "ns/B"),
    )


ROWS = [
    Row("land", partial(full_memory, 0.3), figures(ready=80, sent=0.8)),
    Row("land/none", partial(full_memory, 0), figures(ready=58, sent=1.01), on_request=True),
]
