"""Replay a workload, and have the nodes build a second layout of its array meanwhile.

Compare the stall share with that of a run with --no-layout.
"""

import argparse
import json
import subprocess
import tempfile
import time
from pathlib import Path

from support import command


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--chunks", default="time=128,depth=8,lat=16,lon=16")
    parser.add_argument("--no-layout", action="store_true")
    parser.add_argument("--work", type=Path, help="where the cluster's directory goes")
    args = parser.parse_args()
    with args.workload.open() as lines:
        header = json.loads(next(lines))
    archive = header["cluster"]
    flags = [
        *command.shape_flags(archive),
        f"--archive-rate={archive['archive_mib_s']}MiB/s",
        f"--archive-latency={archive['archive_latency_ms']}ms",
    ]
    with (
        tempfile.TemporaryDirectory(dir=args.work) as scratch,
        command.running_cluster(Path(scratch, "cluster"), *flags) as address,
    ):
        words = [command.UPWELL, "bench", args.workload, "--json", "--cluster", address]
        with subprocess.Popen(words, stdout=subprocess.PIPE, text=True) as replay:
            while replay.poll() is None and not command.status(address)["totals"]["reads"]:
                time.sleep(0.5)
            if not args.no_layout:
                options = ["--chunks", args.chunks, "--background", "--cluster", address]
                command.upwell("layout", "add", header["name"], *options)
            figures = json.loads(replay.communicate()[0].splitlines()[-1])
        built_mib = command.status(address)["totals"]["layout_built_bytes"] >> 20
        peak_mib = max(command.peak_resident_bytes(address)) >> 20
    result = {"stall_share": figures["stall_share"], "built_mib": built_mib, "peak_mib": peak_mib}
    print(json.dumps(result))
    raise SystemExit(replay.returncode)


if __name__ == "__main__":
    main()
