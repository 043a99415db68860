"""Runs the scripts that show open bugs. Each exits with 1 while its bug is there.

They load the machine, so they are a stage of their own: `./run test known_bugs`. With the argument
`control`, a script leaves its trigger out. A bug that is fixed gets a test among the others.
"""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from harness import ROOT

SCRIPTS = sorted(path for path in Path(__file__).parent.glob("*/*.py") if path.stem != "lib")


@pytest.mark.timeout(900)
@pytest.mark.xfail(reason="see the README's known issues")
@pytest.mark.parametrize("script", SCRIPTS, ids=lambda path: path.stem)
def test_the_bug_is_gone(script):
    environment = os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
    done = subprocess.run([sys.executable, "-B", script], cwd=ROOT, env=environment)
    assert done.returncode == 0
