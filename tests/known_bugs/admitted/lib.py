"""Runs one check on a cluster of its own, in a temporary folder."""

import fcntl
import json
import os
import pathlib
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
import traceback
import warnings

import upwell

warnings.simplefilter("ignore")
CONTROL = "control" in sys.argv[1:]
CHILDREN = []


def run(*words, check=True, timeout=100, program="upwell", **options):
    done = subprocess.run(
        [program, *map(str, words)], capture_output=True, text=True, timeout=timeout, **options
    )
    if check and done.returncode:
        raise RuntimeError(f"upwell {words[0]} failed: {done.stderr}")
    return done


def spawn(*words, **options):
    CHILDREN.append(subprocess.Popen(list(map(str, words)), **options))
    return CHILDREN[-1]


def until(condition, seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        if value := condition():
            return value
        time.sleep(0.1)
    return None


def attempt(call):
    """The result, or the error."""
    try:
        return call()
    except Exception as error:
        return error


def free_port():
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


class Local:
    def __init__(self, folder, name="cluster"):
        self.dir = pathlib.Path(folder) / name

    def up(self, *flags, **options):
        self.said = run("up", "--dir", self.dir, *flags, **options)
        if self.said.returncode == 0:
            self.address = self.said.stdout.splitlines()[-1]
        return self

    def do(self, *words, **options):
        return run(
            *words,
            "--cluster",
            self.address,
            "--credentials",
            self.dir / "credentials/admin",
            **options,
        )

    def connect(self, **options):
        return upwell.connect(
            self.address, **{"credentials": str(self.dir / "credentials/admin"), **options}
        )

    def status(self):
        return json.loads(self.do("status", "--json").stdout)

    def down(self):
        run("down", "--dir", self.dir, check=False)

    def pid(self, name):
        layout = "hhqqi4x"  # struct flock
        with open(self.dir / f"run/{name}.lock") as file:
            kind, *_, pid = struct.unpack(
                layout,
                fcntl.fcntl(file, fcntl.F_GETLK, struct.pack(layout, fcntl.F_WRLCK, 0, 0, 0, 0)),
            )
        return None if kind == fcntl.F_UNLCK else pid

    def kill(self, *names, number=signal.SIGKILL):
        for name in names:
            os.kill(self.pid(name), number)
        assert until(lambda: not any(map(self.pid, names)), 90)


def main(story):
    """Exits with 1 if `story(folder)` returns true, 0 if false, and 2 if it raises."""
    folder = pathlib.Path(tempfile.mkdtemp(prefix="upwell-"))
    signal.signal(signal.SIGTERM, lambda *_: 1 / 0)
    try:
        code = 1 if story(folder) else 0
    except Exception:
        traceback.print_exc()
        code = 2
    finally:
        for child in CHILDREN:
            child.terminate()
        for child in CHILDREN:
            if isinstance(attempt(lambda child=child: child.wait(3)), Exception):
                child.kill()
        for plan in folder.glob("*/cluster.json"):
            Local(folder, plan.parent.name).down()
        shutil.rmtree(folder, ignore_errors=True)
    print({0: "OK", 1: "FAULT SEEN", 2: "HARNESS FAILED"}[code], flush=True)
    os._exit(code)
