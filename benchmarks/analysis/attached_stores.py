"""Time attaching Zarr stores, and reading them cold, in a directory and in S3.

    cd benchmarks && ../.venv/bin/python -m analysis.attached_stores --dir /scratch [VENV ...]

Each VENV is an installation of Upwell, and they take turns. Attaching includes starting Python.
A store that was written in the last ten minutes costs more, so the data stays for the next run.
"""

import argparse
import contextlib
import itertools
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numcodecs
import numpy as np
import zarr
from support import s3_server

# How many arrays, their steps, a step's side, a chunk's shape, and what parts a chunk's numbers.
STORES = {
    "small": (1, 24, 128, (1, 128, 128), "/"),
    "many-arrays": (50, 48, 256, (1, 256, 256), "/"),
    "large-chunks": (1, 126, 1024, (4, 512, 256), "/"),
    "tiny-chunks": (1, 1000, 320, (1, 32, 32), "/"),
    "tiny-chunks-flat": (1, 1000, 320, (1, 32, 32), "."),
}
READ = """
import sys, time, numpy, upwell
(cluster := upwell.connect(sys.argv[1], credentials=sys.argv[2])).evict("disk")
array, began = cluster["d/v0"], time.perf_counter()
cells = array[:126]
print(time.perf_counter() - began)
assert all((step == cells[0] + number).all() for number, step in enumerate(cells))
"""


def save(path: Path) -> None:
    arrays, steps, side, chunks, separator = STORES[path.name]
    field = np.random.default_rng(0).integers(1, 9999, (side, side)).astype("f4")
    for number in range(arrays):
        zarr.open_group(path, zarr_format=2).create_array(
            f"v{number}", data=field + np.arange(steps, dtype="f4")[:, None, None], chunks=chunks,
            compressors=numcodecs.Blosc("lz4"),
            attributes={"_ARRAY_DIMENSIONS": ["time", "y", "x"]},
            chunk_key_encoding={"name": "v2", "separator": separator},
        )  # fmt: skip


def upload(root: Path, store: str) -> None:
    files = filter(Path.is_file, (root / store).rglob("*"))
    address = f"{os.environ['AWS_ENDPOINT_URL_S3']}/archive/in"
    jobs = "".join(f'-T "{f}"\nurl = "{address}/{f.relative_to(root)}"\n' for f in files)
    signing = f"--aws-sigv4 aws:amz:us-east-1:s3 --user {s3_server.KEY}:{s3_server.SECRET}"
    words = f"curl -sf -Z --retry 9 {signing} -H x-amz-content-sha256:UNSIGNED-PAYLOAD -K -"
    subprocess.run(words.split(), input=jobs, text=True, check=True, capture_output=True)


def run(*words: object) -> str:
    return subprocess.run(list(map(str, words)), check=True, stdout=-1, text=True).stdout


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("venvs", nargs="*", type=Path, default=[Path(sys.prefix)], metavar="VENV")
    parser.add_argument("--dir", type=Path, required=True, help="for the stores")
    parser.add_argument("--stores", nargs="*", default=list(STORES), choices=list(STORES))
    parser.add_argument("--s3", action="store_true", help="also from SeaweedFS")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    places = [str(root := options.dir.resolve() / "stores"), *["s3://archive/in"] * options.s3]
    with contextlib.ExitStack() as stack:
        work = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.dir)))
        if options.s3:
            stack.enter_context(s3_server.running_s3(work / "s3"))
        for store in options.stores:
            if not (root / store).exists():
                save(root / store)
            if options.s3:
                upload(root, store)
        clusters = {}
        for number, venv in enumerate(options.venvs):
            program, folder = venv / "bin/upwell", work / str(number)
            stack.callback(run, program, "down", "--dir", folder)
            flags = "--nodes=3", "--memory=512MiB", f"--sources={','.join(places)}"
            address = run(program, "up", "--dir", folder, *flags).splitlines()[-1]
            clusters[venv] = address, folder / "credentials/admin"
        for place, store in itertools.product(places, options.stores):
            times: dict[tuple[str, Path], list[float]] = {}
            for _, venv in itertools.product(range(options.repeats), options.venvs):
                (address, keys), began = clusters[venv], time.perf_counter()
                words = "--name=d", "--replace", f"--cluster={address}", f"--credentials={keys}"
                run(venv / "bin/upwell", "attach", f"{place}/{store}", *words)
                times.setdefault(("attach", venv), []).append(time.perf_counter() - began)
                took = float(run(venv / "bin/python", "-c", READ, address, keys))
                times.setdefault(("read", venv), []).append(took)
            for (what, venv), seconds in sorted(times.items()):
                shown = " ".join(f"{took:.3f}" for took in seconds)
                print(f"{place[:3]} {store} {what} {venv.parent.name}: {shown} s", flush=True)


if __name__ == "__main__":
    main()
