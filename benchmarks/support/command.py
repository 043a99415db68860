"""Runs the `upwell` command that is beside this Python, or else on the path."""

import contextlib
import json
import shutil
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

Json = dict[str, Any]
UPWELL = shutil.which("upwell", path=Path(sys.executable).parent) or "upwell"


def upwell(*words: object) -> str:
    return subprocess.check_output([UPWELL, *map(str, words)], text=True)


def status(address: str) -> Json:
    """Also when the cluster is unwell, which the command's exit code reports."""
    command = [UPWELL, "status", "--json", "--cluster", address]
    return dict(json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout))


def shape_flags(cluster: Json) -> list[str]:
    """For `up`, from a workload's header, with an archive that is not throttled."""
    sizes = [f"--memory={cluster['memory_mib']}MiB", f"--disk={cluster['disk_mib']}MiB"]
    return [f"--nodes={cluster['nodes']}", *sizes]


@contextlib.contextmanager
def running_cluster(directory: Path, *flags: object) -> Iterator[str]:
    """Gives the addresses."""
    address = upwell("up", "--dir", directory, *flags).splitlines()[-1]
    try:
        yield address
    finally:
        upwell("down", "--dir", directory)
