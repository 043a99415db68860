"""Runs the command `upwell` on a test's cluster."""

import subprocess

from upwell._command import NATIVE_COMMAND


def run_command(store, *words):
    line = [NATIVE_COMMAND, *map(str, words), "--cluster", store.address]
    return subprocess.run(line, capture_output=True, text=True, check=False)


def command(store, *words):
    """Gives what it prints. It must succeed."""
    done = run_command(store, *words)
    assert done.returncode == 0, done.stderr
    return done.stdout
