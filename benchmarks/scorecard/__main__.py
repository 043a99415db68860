"""Print each figure's limit, this commit's result and the last release's, taken in turn.

    ./run scorecard                       # the usual rows
    ./run scorecard main 'archive/*'      # some rows; --list shows them all

Every answer is checked. It exits with 1 if a run of this commit crashed or got a wrong answer.
"""

import argparse
import contextlib
import fnmatch
import json
import os
import subprocess
import sys
import tempfile
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from scorecard import table
from scorecard.row import Results, Row, Trial
from scorecard.rows import ROWS

BENCHMARKS = Path(__file__).resolve().parents[1]
CORES_FOR_A_LIGHT_ROW = 4
LONGEST_ROW_S = 420
OWN_NAMESPACES = "unshare --net --mount --pid --fork --kill-child --mount-proc"


def run(row: Row, checkout: Path, seed: int, work: Path | None) -> Results | None:
    """Runs this commit's row on the checkout's programs."""
    programs = checkout.resolve() / ".venv/bin"
    environment = {**os.environ, "PATH": f"{programs}:{os.environ['PATH']}"}
    environment["OPENBLAS_NUM_THREADS"] = "1"  # Each of thousands of processes would start a pool.
    with tempfile.TemporaryDirectory(prefix="scorecard-", dir=work) as scratch:
        words = OWN_NAMESPACES.split() + ["--map-root-user"] * (os.geteuid() != 0)
        words += [f"{programs}/python", "-m", "scorecard", "--inside", row.name]
        words += [f"--seed={seed}", f"--work={scratch}"]
        with contextlib.suppress(subprocess.TimeoutExpired):
            subprocess.run(
                words, cwd=BENCHMARKS, env=environment, stdout=sys.stderr, timeout=LONGEST_ROW_S
            )
        results = Path(scratch, "results.json")
        return json.loads(results.read_text()) if results.exists() else None


def run_inside(row: Row, seed: int, work: Path) -> None:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    if measurer := os.fork():  # The first process of a namespace must reap the orphans.
        while os.wait()[0] != measurer:
            pass
        os._exit(0)
    try:
        (work / "results.json").write_text(json.dumps(row.measure(Trial(seed, work))))
    except Exception:
        traceback.print_exc()
    os._exit(0)  # Without waiting for what the row has left running.


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("rows", nargs="*", default=["*"], help="names or patterns")
    parser.add_argument("--list", action="store_true", help="only say what each row measures")
    parser.add_argument("--release", type=Path, help="a built checkout to compare with")
    parser.add_argument("--checkout", type=Path, default=BENCHMARKS.parent, help="to measure")
    parser.add_argument("--seed", type=int, default=1, help="of the first run")
    parser.add_argument("--runs", type=int, default=1, help="of each row, with a new seed each")
    parser.add_argument("--work", type=Path, help="a directory on the disk to measure")
    parser.add_argument("--inside", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if unknown := [pattern for pattern in args.rows if not fnmatch.filter(ROWS, pattern)]:
        parser.error(f"no row matches {unknown[0]}; --list shows them")
    return args


def is_chosen(row: Row, patterns: list[str]) -> bool:
    if row.on_request:
        return row.name in patterns
    return any(fnmatch.fnmatch(row.name, pattern) for pattern in patterns)


def main() -> None:
    args = parse_arguments()
    if args.inside:
        run_inside(ROWS[args.inside], args.seed, args.work)
        return
    if args.list:
        for row in ROWS.values():
            what = (getattr(row.measure, "func", row.measure).__doc__ or "").partition("\n")[0]
            print(f"{row.name:26}{what}{' On request.' * row.on_request}")
        return
    work = args.work and args.work.resolve()

    def score(row: Row) -> bool:
        ours: table.Runs = []
        theirs: table.Runs = []
        for seed in range(args.seed, args.seed + args.runs):
            theirs += [run(row, args.release, seed, work)] if args.release else []
            ours.append(run(row, args.checkout, seed, work))
        print("\n".join(table.lines_of(row, ours, theirs)), flush=True)
        return all(ours)

    rows = [row for row in ROWS.values() if is_chosen(row, args.rows)]
    print(table.heading("last release" if args.release else ""), flush=True)
    clean = [score(row) for row in rows if not row.light]
    with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // CORES_FOR_A_LIGHT_ROW)) as pool:
        clean += pool.map(score, [row for row in rows if row.light])
    sys.exit(not all(clean))


if __name__ == "__main__":
    main()
