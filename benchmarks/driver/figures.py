"""Turns replay.py's calls into the figures of docs/internals/workloads.md."""

import collections

import numpy as np
from support.command import Json

from driver.clients import Call

WINDOW_S = 5  # Of each row of the timeline.


def spread(seconds: list[float]) -> Json | None:
    if not seconds:
        return None
    ms = np.array(seconds) * 1000
    p50, p99 = np.percentile(ms, [50, 99])
    figures = {"mean": ms.mean(), "p50": p50, "p99": p99, "max": ms.max()}
    return {name: round(float(figure), 3) for name, figure in figures.items()}


def read_figures(reads: list[Call], warmup_s: float) -> Json:
    timed = [call for call in reads if call.begin >= warmup_s]
    waits: dict[str, float] = collections.defaultdict(float)
    thinks: dict[str, float] = collections.defaultdict(float)
    for call in timed:
        waits[call.client] += call.end - call.begin
        thinks[call.client] += call.think
    wait, think = sum(waits.values()), sum(thinks.values())
    firsts = {call.client: call for call in reversed(reads)}.values()
    first_waits = [call.end - call.begin for call in firsts if call.begin >= warmup_s]
    slowdowns = [1 + waits[job] / thinks[job] for job in waits if thinks[job]]
    return {
        "stall_share": round(wait / (wait + think), 5) if think else None,
        "slowdown_p99": round(float(np.percentile(slowdowns, 99)), 3) if slowdowns else None,
        "reads": len(reads),
        "timed_reads": len(timed),
        "wrong_reads": sum(call.wrong for call in reads),
        "wait_ms": spread([call.end - call.begin for call in timed]),
        "first_wait_ms": spread(first_waits),
        "first_reads_share_of_wait": round(sum(first_waits) / wait, 3) if wait else None,
    }


def whole_steps(calls: list[Call], writes: dict[int, int]) -> dict[int, tuple[float, float]]:
    """When each step that was wholly written began and ended."""
    steps = collections.defaultdict(list)
    for call in calls:
        if call.step is not None and call.error is None:
            steps[call.step].append(call)
    return {
        step: (min(call.begin for call in group), max(call.end for call in group))
        for step, group in steps.items()
        if len(group) == writes[step]
    }


def report(calls: list[Call], steps: dict[int, tuple[float, float]], warmup_s: float) -> Json:
    reads = [call for call in calls if call.step is None]
    kinds, windows = collections.defaultdict(list), collections.defaultdict(list)
    answered: dict[int | None, float] = {}
    for call in reads:
        kinds[call.kind].append(call)
        if call.begin >= warmup_s:
            windows[int(call.begin // WINDOW_S) * WINDOW_S].append(call)
        answered[call.awaited] = max(answered.get(call.awaited, 0), call.end)
    timed = {step: span for step, span in steps.items() if span[0] >= warmup_s}
    errors = collections.Counter(call.error for call in calls if call.error)
    return {
        "length_s": round(max(call.end for call in calls), 1),
        "failed_ops": errors.total(),
        "errors": dict(errors.most_common(5)),
        **read_figures(reads, warmup_s),
        "stall_share_from": {
            s: read_figures(windows[s], 0)["stall_share"] for s in sorted(windows)
        },
        "steps_written": len(steps),
        "step_ms": spread([end - begin for begin, end in timed.values()]),
        "freshness_ms": spread([answered[s] - timed[s][0] for s in timed if s in answered]),
        "kinds": {kind: read_figures(group, warmup_s) for kind, group in sorted(kinds.items())},
    }
