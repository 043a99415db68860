"""Write an array a step at a time, in chunks as many steps long as the argument says.

It prints the bytes archived for each byte written, with a checkpoint after each step, and the
median time to read each step just after it was written. The cells do not compress.
"""

import argparse
import json
import statistics
import tempfile
import time
from pathlib import Path

import numpy as np
from support import command

import upwell

STEP_SHAPE, STEPS = (256, 256), 32


def measure(address: str, length: int, seed: int) -> dict[str, float]:
    cells = np.random.default_rng(seed).integers(2**32, size=(STEPS, *STEP_SHAPE), dtype="uint32")
    array = upwell.connect(address).create_array(
        "array", (max(STEPS, length), *STEP_SHAPE), "uint32", chunks=(length, 128, 128)
    )
    seconds = []
    for step in range(STEPS):
        array[step] = cells[step]
        reader = upwell.connect(address).open("array")
        began = time.perf_counter()
        newest = reader[step]
        seconds.append(time.perf_counter() - began)
        np.testing.assert_array_equal(newest, cells[step])
        command.upwell("flush", "--cluster", address)
    np.testing.assert_array_equal(array[:STEPS], cells)
    archived_bytes = command.status(address)["totals"]["archive_written_bytes"]
    return {
        "write_amplification": round(archived_bytes / cells.nbytes, 2),
        "newest_step_ms": round(1000 * statistics.median(seconds), 2),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("length", type=int)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--work", type=Path, help="where the cluster's directory goes")
    args = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir=args.work) as scratch,
        command.running_cluster(Path(scratch, "cluster")) as address,
    ):
        print(json.dumps(measure(address, args.length, args.seed)))


if __name__ == "__main__":
    main()
