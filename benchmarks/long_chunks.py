#!/usr/bin/env python3
"""Write one step between checkpoints, and print the bytes archived for each byte written.

The cells do not compress. The array's chunks are as many steps long as the argument says.
"""

import argparse
import json
import tempfile
from pathlib import Path

import command
import numpy as np

import upwell

STEP_SHAPE, STEPS = (256, 256), 32


def amplification(address: str, length: int, seed: int) -> float:
    cells = np.random.default_rng(seed).integers(2**32, size=(STEPS, *STEP_SHAPE), dtype="uint32")
    array = upwell.connect(address).create_array(
        "array", cells.shape, "uint32", chunks=(length, 128, 128)
    )
    for step in range(STEPS):
        array[step] = cells[step]
        command.upwell("flush", "--cluster", address)
    np.testing.assert_array_equal(array[:], cells)
    return float(command.status(address)["totals"]["archive_written_bytes"] / cells.nbytes)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("length", type=int, choices=(1, 2, 4, 8, 16, STEPS))
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--work", type=Path, help="where the cluster's directory goes")
    args = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir=args.work) as scratch,
        command.running_cluster(Path(scratch, "cluster")) as address,
    ):
        ratio = amplification(address, args.length, args.seed)
    print(json.dumps({"write_amplification": round(ratio, 2)}))


if __name__ == "__main__":
    main()
