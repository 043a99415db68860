#!/usr/bin/env python3
"""Simulate short sweeps that fill the archive. Gives their wait over that with prefetch off."""

import argparse
import json
import subprocess
import sys
import tempfile
from pathlib import Path

import command

CASES = {
    "steady": (),
    "noisy": ("--archive-jitter", "10ms"),
    "steady on 64 nodes": ("--nodes", 64),
}


def wait_over_off(workload: Path, *flags: object) -> float:
    figures = json.loads(command.upwell("simulate", workload, "--json", *flags))
    on, off = (figures[policy]["stall_share"] for policy in ("forecast", "lru"))
    return float(on / (1 - on) / (off / (1 - off)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", default="1")
    parser.add_argument("--work", type=Path, help="where the workload file goes")
    args = parser.parse_args()
    generator = Path(__file__).with_name("more_workloads.py")
    with tempfile.NamedTemporaryFile(dir=args.work) as file:
        subprocess.check_call(
            [sys.executable, generator, "skims", "--seed", args.seed], stdout=file
        )
        figures = {name: wait_over_off(Path(file.name), *flags) for name, flags in CASES.items()}
    print(json.dumps({"figures": figures}))


if __name__ == "__main__":
    main()
