"""Holds or fails the calls by which the command inspects and changes etcd's members."""

import itertools
import os
import subprocess
import time
from pathlib import Path

from harness import BINARY

# It stops after each call, until the test removes a file, or that member has ended.
STEPPING = """
case "$1" in *"calling etcd"*) exit 0;; esac
echo "$1" > '{gate}'.$PPID
while [ -e '{gate}'.$PPID ] && kill -0 $PPID 2> /dev/null; do sleep 0.005; done
"""


def around_each_call(folder, script):
    """The variables with which the command runs that shell script as etcd_steps.c describes."""
    folder.mkdir()
    program, library = folder / "step", folder / "etcd_steps.so"
    program.write_text(f"#!/bin/sh\n{script}")
    program.chmod(0o755)
    source = Path(__file__).with_suffix(".c")
    subprocess.run(["cc", "-shared", "-fPIC", source, "-o", library], check=True)
    return {"LD_PRELOAD": str(library), "SPDLOG_LEVEL": "debug", "UPWELL_TEST_STEPS": str(program)}


class Stepper:
    def __init__(self, folder):
        self.gate = folder / "gate"
        self.env = os.environ | around_each_call(folder, STEPPING.format(gate=self.gate))

    def start(self, *words):
        return subprocess.Popen([BINARY, *map(str, words)], env=self.env)

    def steps(self, process):
        """Yields while `process` is held after each call, until it has ended or become etcd."""
        gate = self.gate.with_suffix(f".{process.pid}")

        def done():
            with open(f"/proc/{process.pid}/comm") as name:
                return name.read() == "etcd\n" or process.poll() is not None

        while True:
            while not (gate.exists() and (call := gate.read_text())):
                if done():
                    return
                time.sleep(0.005)
            yield call
            gate.unlink()

    def kill_at_every_step(self, *words):
        """Each run begins with what the one before it left, and gets one call further."""
        for count in itertools.count():
            process = self.start(*words)
            if not next(itertools.islice(self.steps(process), count, None), None):
                break
            process.kill()
            process.wait()
        return process
