"""Judges a directory of records, and counts what they hold.

python tests/faults/verdict.py DIRECTORY
"""

import math
import sys
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

from attached import check_attached, spoiled_looks
from box_check import check_boxes
from browsers import Outrun, check_addresses, check_holders
from edges import check_tips
from history import OK, UNKNOWN, read_history
from lives import check_lives
from operators import DENIED, check_users
from ranks import ABANDONED, check_ranks
from restarts import check_labels
from scenes import SCENES, Series
from step_check import check_steps

CHECKS = {
    "lives": check_lives,
    "attached": check_attached,
    "renamed": check_holders,
    "restarted": check_labels,
}
PLANNED_STOPS = "rolling_restart", "rolling_upgrade", "upgrade_some"
ALWAYS_ALLOWED = {OK, "Unavailable", ABANDONED}
ALSO_ALLOWED = {
    "read": {Outrun.__name__},
    "wait": {"TimedOut"},
    "steps": {"Dropped"},
    "look": {"Dropped", "NotFound"},
    "holder": {"Dropped", "NotFound"},
    "backup": {"Error"},
    "revoke": {"Error"},
    "restart": {UNKNOWN},
    "labels": {UNKNOWN},
    "stage": {"AlreadyExists", "NotFound"},
} | {kind: {UNKNOWN} for kind in ("write", "append", "drop", "snapshot", "layout", "follow")}


@dataclass
class Verdict:
    violations: list = field(default_factory=list)
    counts: Counter = field(default_factory=Counter)  # By kind and outcome.
    repeats: int = 0  # Further reads, which gave the same as the recorded ones before and after.
    slowest_overwrite: float = 0  # In seconds, while readers were stopped or cut off.
    failed_in_planned_stops: int = 0
    ambushes: int = 0  # Overwrites of the next cells of a reader whose last were already there.
    collectives: int = 0  # Writes that committed for many ranks.
    of_mpi: int = 0  # Those of them that an MPI job made.
    dask_blocks_there: int = 0  # Blocks that had come before dask's tasks asked.

    def __str__(self):
        counts = [f"{kind} {outcome}: {n}" for (kind, outcome), n in sorted(self.counts.items())]
        total = f"{self.counts.total()} operations and {self.repeats} repeated reads"
        total += f", {len(self.violations)} violations"
        total += f"; absent readers held an overwrite up to {self.slowest_overwrite:.2f} s"
        total += f"; {self.failed_in_planned_stops} failed during planned stops"
        total += f"; {self.ambushes} ambushes; {self.collectives} collective writes"
        total += f", {self.of_mpi} from MPI; {self.dask_blocks_there} of dask's blocks came early"
        return "\n".join([*self.violations[:20], ", ".join(counts), total])


def check_outcomes(ops, faults):
    spoiled = {op.id for op in spoiled_looks(ops)}
    for op in ops:
        if op.id in spoiled:
            continue
        if op.end == math.inf:
            continue  # Its client was killed, and got no answer. `Load.finish` notices a hang.
        if op.outcome == DENIED and "user" in op.facts:
            continue  # `check_users` judges it.
        if op.outcome not in ALWAYS_ALLOWED | ALSO_ALLOWED.get(op.kind, set()):
            during = [fault for fault in faults if fault.start < op.end and op.start < fault.end]
            if not any(op.outcome in fault.facts["excuses"] for fault in during):
                yield f"an error that no fault excuses: {op}"


def slowest_overwrite(ops, faults):
    absences = [fault for fault in faults if fault.kind.endswith("_readers")]
    writes = [op for op in ops if op.kind == "write"]
    held = [op for op in writes if any(fault.start < op.start < fault.end for fault in absences)]
    return max((op.end - op.start for op in held), default=0) / 1e9


def failed_in_planned_stops(ops, faults):
    stops = [fault for fault in faults if fault.kind in PLANNED_STOPS]
    failed = [op for op in ops if op.outcome in ("Unavailable", UNKNOWN) and op.end < math.inf]
    failed = [op for op in failed if "ranks" not in op.facts]  # They may wait for the new level.
    return [op for op in failed if any(stop.start < op.start < stop.end for stop in stops)]


def judge(directory):
    verdict, faults = Verdict(), read_history(directory, "faults")
    for name, scene in SCENES.items():
        ops = read_history(directory, name)
        check = CHECKS.get(name, check_steps if isinstance(scene, Series) else check_boxes)
        verdict.failed_in_planned_stops += len(failed_in_planned_stops(ops, faults))
        found = [*check_users(ops), *check_ranks(ops), *check_tips(ops), *check(ops)]
        found += [*check_addresses(ops), *check_outcomes(ops, faults)]
        verdict.violations += [f"{name}: {sentence}" for sentence in found]
        verdict.counts.update((op.kind, op.outcome) for op in ops)
        if name == "calm":
            verdict.slowest_overwrite = slowest_overwrite(ops, faults)
        verdict.ambushes += sum(op.facts.get("ambush", 0) for op in ops if op.outcome == OK)
        verdict.collectives += sum(op.facts.get("ranks") == [OK] for op in ops)
        verdict.of_mpi += sum(op.facts.get("mpi", 0) for op in ops if op.outcome == OK)
        verdict.dask_blocks_there += sum(op.facts.get("already_there", 0) for op in ops)
        verdict.repeats += sum(op.facts.get("between", 0) for op in ops)
    return verdict


if __name__ == "__main__":
    result = judge(Path(sys.argv[1]))
    print(result)
    sys.exit(bool(result.violations))
