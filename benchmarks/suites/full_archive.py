"""Simulate short sweeps that fill the archive. Gives their wait over that with prefetch off."""

import argparse
import json
import tempfile
from pathlib import Path

from generators.sizes import SIZES
from support import command
from workloads import generate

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
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--work", type=Path, help="where the workload file goes")
    args = parser.parse_args()
    with tempfile.NamedTemporaryFile("w", dir=args.work) as file:
        print(generate("skims", SIZES["small"], args.seed), end="", file=file, flush=True)
        figures = {name: wait_over_off(Path(file.name), *flags) for name, flags in CASES.items()}
    print(json.dumps({"figures": figures}))


if __name__ == "__main__":
    main()
