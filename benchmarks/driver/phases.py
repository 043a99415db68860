"""Say where the time of a run of driver.spread went, as tables in Markdown.

Each machine has a folder, with the file `samples` from driver.sample. A client machine's also has
`calls`, which is what its replay printed. Figures of steps are medians over the timed steps.
"""

import argparse
import collections
import json
from pathlib import Path

import numpy as np
from numpy.typing import ArrayLike

from driver.clients import Call

CENTILES = [50, 90, 100]
Span = tuple[float, float]


class Machine:
    def __init__(self, folder: Path, start: float) -> None:
        self.name = folder.name
        lines = (line for path in folder.glob("calls") for line in path.open())
        self.calls = [Call(**json.loads(line)) for line in lines]
        samples = [json.loads(line) for line in (folder / "samples").open()]
        self.counters = {name: np.array([s[name] for s in samples]) for name in samples[0]}
        self.times, self.cores = self.counters["at"] - start, samples[0]["cores"]
        if self.calls:
            self.role = "jobs" if self.calls[0].step is None else "ranks"
        else:
            self.role = "nodes" if samples[-1]["node"] else "archive"

    def rate(self, counter: str, spans: list[Span]) -> float:
        sampled = np.clip(spans, self.times[0], self.times[-1])
        grown = np.diff(np.interp(sampled, self.times, self.counters[counter]))
        return float(grown.sum() / np.diff(sampled).sum())

    def shares(self, spans: list[Span]) -> list[float]:
        cores = [
            self.rate(c, spans) / self.cores for c in ("user", "kernel", "stolen", "idle", "node")
        ]
        sizes = [self.rate(c, spans) / 1e6 for c in ("sent", "received", "disk_bytes")]
        percents = [100 * share for share in (*cores, self.rate("disk", spans))]
        return [*percents, *sizes, self.rate("resent_packets", spans)]


def heading(*names: str) -> None:
    print("\n| " + " | ".join(names) + " |\n" + "| --- " * len(names) + "|")


def row(name: str, figures: ArrayLike, *words: str) -> None:
    cells = [f"{x:,.0f}" if x >= 20 else f"{x:.2g}" for x in np.ravel(figures)]
    print("| " + " | ".join([name, *cells, *words]) + " |")


def show_steps(machines: list[Machine], warmup_s: float) -> list[Span]:
    """Returns, for each step, the time until nine tenths of the ranks' machines had written it."""
    due = {c.step: c.begin for m in machines for c in m.calls if c.step and c.begin >= warmup_s}
    phases = {
        "Ranks' writes are saved": lambda call: (call.step, call.end),
        "Waiting jobs are woken": lambda call: (call.awaited, call.begin),
        "They have the cells": lambda call: (call.awaited, call.end),
    }
    heading("Ms after a step is due", "Half the machines", "90%", "The last", "Worst step", "Last")
    nine_tenths = []
    for phase, event in phases.items():
        ends: dict[int, dict[str, float]] = collections.defaultdict(dict)
        for machine in machines:
            for step, at in map(event, machine.calls):
                if step in due:
                    ends[step][machine.name] = max(ends[step].get(machine.name, 0), at - due[step])
        centiles = np.array([np.percentile(list(e.values()), CENTILES) for e in ends.values()])
        lasts = collections.Counter(max(e, key=e.__getitem__) for e in ends.values())
        often = ", ".join(f"{name} {count} times" for name, count in lasts.most_common(3))
        row(phase, 1000 * np.append(np.median(centiles, axis=0), centiles.max()), often)
        nine_tenths.append([(due[s], due[s] + c[1]) for s, c in zip(ends, centiles, strict=True)])
    return nine_tenths[0]


def show_reads(machines: list[Machine], warmup_s: float, steps: list[Span]) -> None:
    waits, thought = collections.defaultdict(list), 0.0
    for machine in machines:
        firsts = {call.client: call for call in reversed(machine.calls)}
        for call in machine.calls:
            if call.step is not None or call.begin < warmup_s:
                continue
            if call.awaited is not None:
                kind = "Of the newest step"
            elif call is firsts[call.client]:
                kind = "A job's first"
            elif any(begin < call.end and call.begin < end for begin, end in steps):
                kind = "Others, while a step is written"
            else:
                kind = "Others, between steps"
            thought += call.think
            for name in "All", kind:
                waits[name].append(call.end - call.begin)
    heading("Reads", "Count", "Median, ms", "90%", "99%", "Longest", "Stall, %")
    for kind, seconds in sorted(waits.items()):
        stall = 100 * sum(seconds) / (sum(waits["All"]) + thought)
        row(kind, [len(seconds), *1000 * np.percentile(seconds, [50, 90, 99, 100]), stall])


def show_machines(title: str, machines: list[Machine], spans: list[Span]) -> None:
    cores = "Programs, %", "Kernel, %", "Stolen, %", "Idle, %", "The node itself, %"
    heading(
        title, *cores, "Disk busy, %", "Sent, MB/s", "Received", "Disk", "Packets resent a second"
    )
    for role in sorted({machine.role for machine in machines}):
        shares = {m.name: m.shares(spans) for m in machines if m.role == role}
        busiest = min(shares, key=lambda name: shares[name][3])
        row(f"{role}, median", np.median(list(shares.values()), axis=0))
        row(f"{role}, busiest ({busiest})", shares[busiest])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", type=Path, nargs="+")
    parser.add_argument("--start", type=float, required=True, help="the replay's")
    parser.add_argument("--warmup-s", type=float, default=30)
    args = parser.parse_args()
    machines = [Machine(folder, args.start) for folder in args.folders]
    steps = show_steps(machines, args.warmup_s)
    show_reads(machines, args.warmup_s, steps)
    show_machines("While a step is written, up to the 90%", machines, steps)
    show_machines("Over the timed run", machines, [(args.warmup_s, max(end for _, end in steps))])


if __name__ == "__main__":
    main()
