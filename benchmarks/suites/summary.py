"""Condenses the results of run.py to each case's median and range."""

import collections
import statistics

from support.command import Json

# A heading, the path to its figure, and a scale.
COLUMNS: list[tuple[str, str, float]] = [
    ("stall %", "stall_share", 100),
    ("slowdown", "slowdown_p99", 1),
    ("ready %", "ready_rate", 100),
    ("read p50", "wait_ms.p50", 1),
    ("p99", "wait_ms.p99", 1),
    ("max", "wait_ms.max", 1),
    ("burst p99", "burst_wait_ms.p99", 1),
    ("quiet p99", "quiet_wait_ms.p99", 1),
    ("step", "step_ms.p50", 1),
    ("write max", "write_ms.max", 1),
    ("fresh", "freshness_ms.p50", 1),
    ("total wait s", "total_wait_s", 1),
    ("loaded MiB", "loaded_bytes", 2**-20),
    ("/Belady", "loaded_over_belady", 1),
    ("archive MiB", "archive_read_bytes", 2**-20),
    ("distinct MiB", "first_read_bytes", 2**-20),
    ("unused %", "unused_prefetch", 100),
    ("skew", "skew", 1),
    ("resident MiB", "peak_resident_bytes", 2**-20),
    ("failovers", "failovers", 1),
    ("earlier failovers", "earlier_failovers", 1),
    ("takeovers", "takeovers", 1),
    ("cores", "busy_cores", 1),
    ("fault stall %", "fault_stall_share", 100),
    ("two copies s", "two_copies_s", 1),
    ("% of limit", "share_of_limit.p50", 100),
    ("worst %", "share_of_limit.min", 100),
    ("best MiB/s", "read_mib_s", 1),
    ("write-back MB/s", "write_back", 1),
    ("cold reads MB/s", "cold_reads", 1),
    ("start s", "start_s", 1),
    ("first read", "first_read_ms", 1),
    ("flush s", "flush_s", 1),
    ("etcd KiB", "etcd_bytes", 2**-10),
    ("amplification", "write_amplification", 1),
]


def figure(result: Json, path: str) -> float | None:
    """Of a list, the largest."""
    name, _, part = path.partition(".")
    value = (result.get(name) or {}).get(part) if part else result.get(name)
    return max(value, default=None) if isinstance(value, list) else value


def is_clean(result: Json) -> bool:
    faults = ("crashed", "stopped", "wrong_reads", "failed_ops", "lost_cells")
    return not any(result.get(name) for name in faults)


def by_case(results: list[Json]) -> dict[str, list[Json]]:
    cases = collections.defaultdict(list)
    for result in results:
        cases[result["case"]].append(result)
    return cases


def describe(runs: list[Json]) -> str:
    """Times are in milliseconds unless they say otherwise."""
    parts = [f"{sum(map(is_clean, runs))} of {len(runs)} runs clean"]
    named = dict.fromkeys(name for run in runs for name in run.get("figures", ()))
    for heading, path, scale in [*COLUMNS, *((name, f"figures.{name}", 1) for name in named)]:
        if values := [scale * n for run in runs if (n := figure(run, path)) is not None]:
            spread = f" ({min(values):.4g}-{max(values):.4g})" if len(values) > 1 else ""
            parts.append(f"{heading} {statistics.median(values):.4g}{spread}")
    return f"{runs[0]['case']}: {', '.join(parts)}"
