"""Runs shell commands side by side, each once those that it needs have passed."""

import os
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class Step:
    name: str
    command: str
    needs: tuple[str, ...] = ()
    pool: str = ""  # Limits how many steps run at once.
    nice: int = 0
    is_quiet: bool = False  # Its output is shown only if it fails.


@dataclass(frozen=True)
class Result:
    verdict: str  # "passed", "FAILED", or "NOT RUN" if something that it needs did not pass.
    began_s: float = 0
    took_s: float = 0
    processor_s: float = 0  # Leaves out daemons, and so the nodes of clusters.


def with_needs(steps: Sequence[Step], names: set[str]) -> list[Step]:
    """Those that are named and all that they need, in their order."""
    needs = {need for step in steps if step.name in names for need in step.needs}
    if needs <= names:
        return [step for step in steps if step.name in names]
    return with_needs(steps, names | needs)


class Scheduler:
    """Starts the earliest step that can start. Shows a step's output, in one piece, at its end."""

    def __init__(self, pools: Mapping[str, int], most_steps: int, logs: Path) -> None:
        self._pools, self._most_steps, self._logs = pools, most_steps, logs
        self._running: dict[int, tuple[Step, subprocess.Popen[bytes], float]] = {}
        self._results: dict[str, Result] = {}
        self._began = time.monotonic()

    def run(self, steps: Sequence[Step]) -> dict[str, Result]:
        """Goes on after a failure. A step must come later in `steps` than those that it needs."""
        waiting = list(steps)
        while True:
            waiting = [step for step in waiting if not self._settle(step)]
            if not self._running:
                assert not waiting, f"these can never start: {waiting}"
                return {step.name: self._results[step.name] for step in steps}
            self._wait_for_one()

    def _settle(self, step: Step) -> bool:
        """Starts it, or gives it up, unless it must wait."""
        if not all(need in self._results for need in step.needs):
            return False
        if any(self._results[need].verdict != "passed" for need in step.needs):
            self._results[step.name] = Result("NOT RUN")
            return True
        in_pool = Counter(other.pool for other, _, _ in self._running.values())[step.pool]
        if len(self._running) >= self._most_steps or in_pool == self._pools.get(step.pool):
            return False
        self._log(step).parent.mkdir(parents=True, exist_ok=True)
        with self._log(step).open("w") as log:
            shell = ["nice", f"-n{step.nice}", "bash", "-euo", "pipefail", "-c", step.command]
            process = subprocess.Popen(shell, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        self._running[process.pid] = step, process, time.monotonic()
        return True

    def _wait_for_one(self) -> None:
        pid, status, usage = os.wait4(-1, 0)
        if pid not in self._running:  # The shell that became this process had started it.
            return
        step, process, began = self._running.pop(pid)
        process.returncode = os.waitstatus_to_exitcode(status)
        result = self._results[step.name] = Result(
            "FAILED" if process.returncode else "passed",
            began - self._began,
            time.monotonic() - began,
            usage.ru_utime + usage.ru_stime,
        )
        print(f"\n== {step.name} {result.verdict} in {result.took_s:.0f} s")
        if process.returncode or not step.is_quiet:
            print(self._log(step).read_text(errors="replace"), end="")
        sys.stdout.flush()

    def _log(self, step: Step) -> Path:
        return self._logs / f"{step.name}.log"


def summary(results: Mapping[str, Result]) -> str:
    lines = [f"{'':28}{'began':>8}{'took':>8}{'processor':>11}"]
    for name, result in results.items():
        times = f"{result.began_s:6.0f} s{result.took_s:6.0f} s{result.processor_s:9.0f} s"
        lines.append(f"{name:20}{result.verdict:8}{times}")
    return "\n".join(lines)
