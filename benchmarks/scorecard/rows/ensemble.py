"""An operational ensemble: one node's share of its bytes, and all of its readers' waits."""

import json
import os
import subprocess
import sys
import time

from driver import ensemble
from support import command
from support.command import Json

from scorecard.row import FAILED_CALLS, Figure, Results, Row, Trial


def follow(trial: Trial, sizes: ensemble.Sizes, nodes: int, lead_s: float, *flags: str) -> Json:
    directory = trial.work / "cluster"
    settings = f"--nodes={nodes}", "--copies=3", "--memory=2GiB", "--disk=3GiB", "--tls=on"
    with command.running_cluster(directory, *settings) as address:
        os.environ["UPWELL_CLUSTER"] = address
        os.environ["UPWELL_CREDENTIALS"] = str(directory / "credentials/admin")
        ensemble.create("ensemble", sizes)
        words = [sys.executable, "-m", "driver.ensemble", f"--start={time.time() + lead_s}", *flags]
        phases = [subprocess.Popen([*words, p], stdout=subprocess.PIPE) for p in ("write", "read")]
        reports = [report for phase in phases for report in json.loads(phase.communicate()[0])]
    figures = ensemble.add_up(sizes, reports)
    if figures["wrong_fields"]:
        raise AssertionError("fields were wrong")
    return figures


def share(trial: Trial) -> Results:
    """Three nodes with three copies do the work of one node of the largest ensemble.

    The clients run on the same cores. The target is for eight, with --work in memory.
    """
    sizes = ensemble.Sizes(members=4, ranks=3, fields=6, readers=3, steps=16)
    figures = follow(trial, sizes, 3, 3, "--period=0")
    return {"each way": figures["gb_per_s"], "failed calls": figures["failed"]}


def wake(trial: Trial) -> Results:
    """2,880 readers wait for each step of 155 members, which publish one after another."""
    sizes = ensemble.Sizes(ranks=1, fields=1, field_bytes=64, steps=4)
    figures = follow(trial, sizes, 8, 15, "--period=5", "--stagger=2", "--processes=12")
    return {"last reader wakes": max(figures["wake_s"]), "failed calls": figures["failed"]}


ROWS = [
    Row("ensemble/share", share, (Figure("each way", "GB/s", at_least=0.8), FAILED_CALLS)),
    Row("ensemble/wake", wake, (Figure("last reader wakes", "s", at_most=0.5), FAILED_CALLS)),
]
