"""Jobs and ranks as processes, on machines behind limited links."""

import time
from collections.abc import Callable
from dataclasses import replace
from functools import partial

from generators.sizes import SIZES, Size
from support.command import Json

from scorecard import replays
from scorecard.rig import Rig
from scorecard.row import FAILED_CALLS, Figure, Results, Row, Trial

# An eighth of Brinewater's nodes, jobs and ranks, with half the steps.
SIZE = replace(SIZES["eighth"], memory_mib=256, steps=96, think_ms=2000, forecast_ms=36_000)
# So few that they seldom wait for this one machine's cores, which would hide the network's part.
DISTANT = Size(6, 192, 400, 256, 512, 64, 100, (4, 6), 2000, 128, 45_000, on_disk=True)
ROUND_TRIP_MS = 2
LINK_MBIT_S = 1040
CHOKED_MBIT_S = 100
FAULT_AT_S, FIRST_WINDOW_AFTER_S = 17, 20


def run_at(trial: Trial, pace: float, fault: Callable[[Rig], None] | None = None) -> Json:
    size = replace(SIZE, think_ms=round(SIZE.think_ms / pace))
    flags = f"--memory={size.memory_mib}MiB", "--disk=2GiB"
    rig = Rig(trial.work, size.nodes, 4, *flags, etcd_members=3)

    def meanwhile(start: float) -> None:
        for node in rig.nodes:
            rig.limit(node, LINK_MBIT_S)
        if fault:
            time.sleep(start + FAULT_AT_S - time.time())
            fault(rig)

    run = replays.spread(rig, replays.write_workload(trial, "forecast", size), meanwhile)
    return {**run, "expulsions": rig.expulsions()}


def paced(pace: float, trial: Trial) -> Results:
    """`forecast` with Brinewater's load on each node, or that many times it."""
    run = run_at(trial, pace)
    return {
        "stall": 100 * run["stall_share"],
        "longest read": run["wait_ms"]["max"] / 1000,
        "reads": run["timed_reads"],
        "step": run["step_ms"]["p50"] / 1000,
        "nodes taken out": run["expulsions"],
        "failed calls": run["failed_ops"],
    }


def choked(choose: Callable[[Rig], str], trial: Trial) -> Results:
    """One machine's link is cut to 100 Mbit/s. The stall counts from 3 s later."""
    run = run_at(trial, 1, lambda rig: rig.limit(choose(rig), CHOKED_MBIT_S))
    stalls = run["stall_share_from"].items()
    after = [share for at, share in stalls if FIRST_WINDOW_AFTER_S <= int(at) < 35]
    return {"stall": 100 * max(after), "failed calls": run["failed_ops"]}


def distant(lost_share: float, trial: Trial) -> Results:
    """A round trip takes 2 ms, and the nodes lose that share of the packets that they send."""
    rig = Rig(trial.work, DISTANT.nodes, 3, "--memory=192MiB", "--disk=1GiB", etcd_members=3)

    def meanwhile(_start: float) -> None:
        for host in rig.nodes + rig.clients:
            rig.delay(host, ROUND_TRIP_MS / 2, lost_share if host in rig.nodes else 0)

    run = replays.spread(rig, replays.write_workload(trial, "forecast", DISTANT), meanwhile)
    return {
        "stall": 100 * run["stall_share"],
        "99th centile": run["wait_ms"]["p99"],
        "step": run["step_ms"]["p50"] / 1000,
        "failed calls": run["failed_ops"],
    }


def distant_figures(stall: float, slow_ms: float | None) -> tuple[Figure, ...]:
    return (
        Figure("stall", "%", limit=100 * ROUND_TRIP_MS / DISTANT.think_ms, at_most=stall),
        Figure("99th centile", "ms", limit=ROUND_TRIP_MS, at_most=slow_ms),
        Figure("step", "s"),
        FAILED_CALLS,
    )


def figures(stall: float | None, longest_s: float | None) -> tuple[Figure, ...]:
    return (
        Figure("stall", "%", at_most=stall),
        Figure("longest read", "s", at_most=longest_s),
        Figure("reads", ""),
        Figure("step", "s"),
        Figure("nodes taken out", "", limit=0, at_most=0),
        FAILED_CALLS,
    )


CHOKED = (Figure("stall", "%", at_most=0.4), FAILED_CALLS)
ROWS = [
    Row("load/calm", partial(paced, 1), figures(0.04, 1), on_request=True),
    Row("load/pace-2", partial(paced, 2), figures(0.1, 1)),
    Row("load/pace-6", partial(paced, 6), figures(None, None)),
    Row("load/distant", partial(distant, 0), distant_figures(0.16, 10)),
    Row("load/lossy", partial(distant, 0.005), distant_figures(0.25, None)),
    Row("load/choked-node", partial(choked, lambda rig: rig.nodes[-1]), CHOKED, on_request=True),
    Row("load/choked-etcd-leader", partial(choked, Rig.etcd_leader), CHOKED),
]
