"""A directory that behaves like a slow shared archive. Needs g++ and libfuse3."""

import json
import os
import subprocess
import sys
import time
from pathlib import Path


def build_slowdir(work: Path) -> Path:
    source, binary = Path(__file__).with_name("slowdir.cpp"), work / "slowdir"
    if not binary.exists() or binary.stat().st_mtime < source.stat().st_mtime:
        fuse = subprocess.check_output(["pkg-config", "--cflags", "--libs", "fuse3"], text=True)
        command = ["g++", "-O2", "-std=c++20", str(source), *fuse.split(), "-o", str(binary)]
        subprocess.run(command, check=True)
    return binary


class Archive:
    """A slowdir mount, which starts unthrottled."""

    def __init__(self, work: Path, run: Path, flags: list[str]) -> None:
        self.backing, self.mount = run / "backing", run / "archive"
        self.backing.mkdir()
        self.mount.mkdir()
        self.process = subprocess.Popen(
            [build_slowdir(work), self.backing, self.mount, "--unthrottled", *flags]
        )
        while not self.mount.is_mount():
            if self.process.poll() is not None:
                sys.exit("slowdir could not mount")
            time.sleep(0.02)

    def throttle(self, *, on: bool) -> None:
        os.setxattr(self.mount, "user.throttle", b"1" if on else b"0")

    def counters(self) -> dict[str, int]:
        return dict(json.loads(os.getxattr(self.mount, "user.counters")))

    def close(self) -> None:
        subprocess.run(["fusermount3", "-uz", self.mount], check=False)
        try:
            self.process.wait(5)
        except subprocess.TimeoutExpired:
            self.process.kill()
