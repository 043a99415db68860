"""Runs the scripts that show open bugs. Each exits with 1 while its bug is there.

They load the machine, so they are a stage of their own: `./run test known_bugs`. With the argument
`control`, a script leaves its trigger out. One whose bug is fixed stays, and must pass, unless
another test is as strict.
"""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from harness import ROOT

SCRIPTS = sorted(path for path in Path(__file__).parent.glob("*/*.py") if path.stem != "lib")
LACKS_RIGHTS = 77
FIXED = {
    "hung_object_is_not_read_through_parity",
    "restart_shifts_a_member_with_its_own_window",
    "writes_of_many_chunks_pass_the_memory_bound",
}
OPEN = pytest.mark.xfail(raises=AssertionError, reason="see docs/known-issues.md")
CASES = [pytest.param(s, id=s.stem, marks=() if s.stem in FIXED else OPEN) for s in SCRIPTS]


@pytest.mark.timeout(900)
@pytest.mark.parametrize("script", CASES)
def test_the_bug_is_gone(script):
    environment = os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
    done = subprocess.run([sys.executable, "-B", script], cwd=ROOT, env=environment)
    if done.returncode == LACKS_RIGHTS:
        pytest.skip("it needs a loop device, and a namespace for its mounts")
    if done.returncode != 1:  # The script itself may have failed, which shows no bug.
        done.check_returncode()
    assert done.returncode == 0
