#!/usr/bin/env python3
"""Run Upwell's benchmarks and its peer's in turn, print their figures and draw the plots.

    .venv/bin/python benchmarks/run.py --out results                 # all: about six hours
    .venv/bin/python benchmarks/run.py --out results 'main-job/*'    # about half an hour

Results collect in OUT/results.jsonl. A run that is there already is not repeated.
"""

import argparse
import fnmatch
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from suites import plots, summary
from suites.cases import SUITES, UPWELL, Case
from suites.faults import run_overloaded, run_with_fault
from support.command import Json
from workloads import generate

HERE = Path(__file__).resolve().parent
BASELINE = "main-job/baseline"
CAPACITY_STALL = 0.05


def last_json(words: list[object], path: Path) -> Json:
    """A run with failures still prints its figures."""
    environment = {**os.environ, "PATH": f"{path}{os.pathsep}{os.environ['PATH']}"}
    done = subprocess.run(
        list(map(str, words)), stdout=subprocess.PIPE, text=True, env=environment, cwd=HERE
    )
    last = done.stdout.rstrip().rpartition("\n")[2]
    return json.loads(last) if last.startswith("{") else {"crashed": True}


def run_case(case: Case, seed: int, work: Path, programs: Path) -> Json:
    """`programs` holds the `python` and `upwell` to run."""
    if "." in case.driver:
        script = [case.driver] if case.driver.endswith(".py") else ["-m", case.driver]
        flags = [*case.flags, f"--seed={seed}", f"--work={work}"]
        return last_json([programs / "python", *script, *flags], programs)
    with tempfile.TemporaryDirectory(dir=work) as scratch:
        if case.driver == "table":
            flags = [flag.format(work=scratch) for flag in case.flags]
            done = subprocess.run([programs / "python", "-m", *flags], cwd=HERE, check=False)
            return {"crashed": done.returncode != 0}
        workload, cluster = Path(scratch, "workload.jsonl"), Path(scratch, "cluster")
        workload.write_text(generate(case.workload, case.size, seed, case.ratio))
        if case.driver == "fault":
            return run_with_fault(workload, cluster, *case.flags)
        if case.driver == "overload":
            return run_overloaded(workload, cluster, *case.flags)
        words: list[object] = ["upwell", "bench", workload, "--json", "--dir", cluster]
        if case.driver == "replay":
            words = [programs / "python", HERE / "replay.py", workload, "--work", work]
        return last_json([*words, *case.flags], programs)


def is_past_capacity(name: str, seed: int, results: list[Json]) -> bool:
    """Whether the same store, with fewer readers, has already stalled too much."""
    line = name.rpartition("-")[0]
    return line.startswith("capacity/") and any(
        (run["case"].rpartition("-")[0], run["seed"]) == (line, seed)
        and run.get("stall_share", 1) > CAPACITY_STALL
        for run in results
    )


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("cases", nargs="*", default=["*"], help=f"SUITE/CASE patterns: {[*SUITES]}")
    parser.add_argument("--out", type=Path, required=True, help="for results, plots and scratch")
    parser.add_argument("--seeds", type=int, nargs="+", default=[101, 102, 103])
    parser.add_argument("--baseline", type=Path, help="a built checkout to run the main job on too")
    return parser.parse_args()


def main() -> None:
    args, programs = parse_arguments(), Path(sys.executable).parent
    os.environ["PATH"] = f"{programs}{os.pathsep}{os.environ['PATH']}"
    cases = {f"{name}/{case.name}": case for name, suite in SUITES.items() for case in suite()}
    if args.baseline:
        cases[BASELINE] = Case("baseline", "replay", UPWELL)
    chosen = [name for name in cases if any(fnmatch.fnmatch(name, p) for p in args.cases)]
    if not chosen:
        sys.exit(f"no case matches {args.cases}; there are: {' '.join(cases)}")

    args.out.mkdir(parents=True, exist_ok=True)
    log = args.out / "results.jsonl"
    log.touch()
    results = [json.loads(line) for line in log.read_text().splitlines()]
    done = {(result["case"], result["seed"]) for result in results}
    with tempfile.TemporaryDirectory(dir=args.out.resolve()) as work:
        for name, seed in ((n, s) for s in args.seeds for n in chosen if (n, s) not in done):
            if is_past_capacity(name, seed, results):
                continue
            home = args.baseline.resolve() / ".venv/bin" if name == BASELINE else programs
            result = {"case": name, "seed": seed, **run_case(cases[name], seed, Path(work), home)}
            results.append(result)
            with log.open("a") as file:
                print(json.dumps(result), file=file)
            print(f"seed {seed}: {summary.describe([result])}", file=sys.stderr, flush=True)
    plots.draw(results, args.out)
    results = [result for result in results if result["case"] in chosen]
    print(*map(summary.describe, summary.by_case(results).values()), sep="\n")
    sys.exit(not all(map(summary.is_clean, results)))


if __name__ == "__main__":
    main()
