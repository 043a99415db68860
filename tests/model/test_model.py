"""Has Spin search every state of each model, as it is and with each planted bug."""

import re
import shutil
import subprocess
from pathlib import Path

import pytest

NOTARIES = Path(__file__).with_name("notaries.pml")
WITNESSES = Path(__file__).with_name("witnesses.pml")
SHORT_RUN = "BATCHES=2", "RESTARTS=1"

pytestmark = [
    pytest.mark.skipif(not shutil.which("spin"), reason="needs spin"),
    pytest.mark.timeout(1800),  # It only computes, and yields to other tests.
]


def bugs_of(model):
    return sorted(set(re.findall(r"\bBUG_(\w+)", model.read_text())))


def broken_assertion(model, directory, *names, is_long=False):
    """Gives the first that Spin finds, or None once it has seen every state."""

    def run(*command):
        return subprocess.check_output(command, cwd=directory, text=True)

    shutil.copy(model, directory)
    run("spin", *(f"-D{name}" for name in names), "-a", model.name)
    run("cc", "-O1" if is_long else "-O0", "-w", "-DSAFETY", "-DNOREDUCE", "pan.c", "-o", "pan")
    print(report := run("./pan", "-E", "-n", "-m100000"))
    if broken := re.search(r"assertion violated +(.*) \(at depth", report):
        return broken[1]
    assert "errors: 0" in report and not re.search("too small|not completed", report)
    return None


@pytest.mark.parametrize(("batches", "restarts"), [(3, 1), (2, 2)])
@pytest.mark.parametrize("panels", ["UNANIMOUS", "MAJORITY", "SPARES=1", "SPARES=2"])
def test_no_read_is_stale(tmp_path, panels, batches, restarts):
    bounds = f"BATCHES={batches}", f"RESTARTS={restarts}"
    assert broken_assertion(NOTARIES, tmp_path, panels, *bounds, is_long=True) is None


def test_reads_do_succeed(tmp_path):
    assert "marks" in broken_assertion(NOTARIES, tmp_path, "FIND_A_READ", *SHORT_RUN)


@pytest.mark.parametrize("bug", bugs_of(NOTARIES))
def test_a_planted_bug_gives_a_stale_read(tmp_path, bug):
    assert broken_assertion(NOTARIES, tmp_path, f"BUG_{bug}", *SHORT_RUN) == "!(stale)"


def test_one_old_disk_undoes_no_commit_that_was_acknowledged_or_read(tmp_path):
    assert broken_assertion(WITNESSES, tmp_path, is_long=True) is None


def test_starts_do_leave_machines_out(tmp_path):
    assert "listed" in broken_assertion(WITNESSES, tmp_path, "FIND_A_START")


@pytest.mark.parametrize("bug", bugs_of(WITNESSES))
def test_a_planted_bug_lets_one_old_disk_undo_a_commit(tmp_path, bug):
    assert "commit" in broken_assertion(WITNESSES, tmp_path, f"BUG_{bug}")
