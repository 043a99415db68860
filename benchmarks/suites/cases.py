"""What each benchmark runs."""

from collections.abc import Iterator
from dataclasses import dataclass, replace

from generators.reference import WORKLOADS
from generators.sizes import SIZES, Size
from workloads import OTHERS

PEER = ("--store", "tensorstore", "--ideal-disk-cache", "--write-back")
UPWELL = ("--store", "upwell")


@dataclass(frozen=True)
class Case:
    """`driver` is "bench" for `upwell bench`, "replay" for replay.py, "fault", "overload",
    "table", a script, or a module of this folder.

    A script or module makes its own load. It takes `--seed` and `--work`, and ends with a line of
    JSON. For "table", the flags name a module that prints its own table, and "{work}" in them
    stands for a scratch directory.
    """

    name: str
    driver: str
    flags: tuple[str, ...] = ()
    workload: str = "forecast"
    size: Size = SIZES["small"]
    ratio: float = 1.2


def main_job() -> Iterator[Case]:
    yield Case("peer", "replay", PEER)
    yield Case("upwell", "replay", UPWELL)
    yield Case("upwell-tls", "replay", ("--store", "upwell-tls"))
    yield Case("upwell-cpp", "bench")


def declared() -> Iterator[Case]:
    yield Case("peer", "replay", (*PEER, "--declared"))
    yield Case("upwell", "replay", (*UPWELL, "--declared"))


def prefetch() -> Iterator[Case]:
    for name in WORKLOADS:
        for setting in ("on", "off"):
            yield Case(f"{name}-{setting}", "bench", ("--prefetch", setting), name)
    yield Case("full-archive", "suites.full_archive")


def other_readers() -> Iterator[Case]:
    for name in OTHERS:
        yield Case(name, "replay", ("--store", "upwell-tls"), name)


def thrash() -> Iterator[Case]:
    for ratio in (0.8, 1.0, 1.2, 1.5, 2.0, 3.0):
        for setting in ("on", "eager", "off"):
            flags = ("--prefetch", setting)
            yield Case(f"{setting}-{ratio}", "bench", flags, "thrash", ratio=ratio)


def hot_step() -> Iterator[Case]:
    for name in ("newest", "newest-by-time"):
        for link, cap in (("free", ()), ("capped", ("--link-rate", "100MiB/s"))):
            for helpers in ("on", "off"):
                flags = ("--helper-nodes", helpers, *cap)
                yield Case(f"{name}-{link}-helpers-{helpers}", "bench", flags, name)


def faults() -> Iterator[Case]:
    for fault in ("kill", "pause", "kill-committer", "pause-committer"):
        yield Case(fault, "fault", (fault,))


def overload() -> Iterator[Case]:
    for name in ("alone", "rivals", "rivals-and-kill"):
        yield Case(name, "overload", (name,))


def capacity() -> Iterator[Case]:
    for readers in (192, 288, 384, 512, 768, 1024, 1536, 2048, 3072):
        size = replace(SIZES["small"].with_readers(readers), forecast_ms=60_000)
        yield Case(f"peer-{readers}", "replay", PEER, size=size)
        yield Case(f"upwell-{readers}", "replay", UPWELL, size=size)


def scale() -> Iterator[Case]:
    yield from (Case(f"full-{name}", "bench", (), name, SIZES["full"]) for name in WORKLOADS)
    yield Case("real-chunks", "bench", size=SIZES["real"])
    yield Case("256-nodes", "bench", size=SIZES["huge"])


def paths() -> Iterator[Case]:
    yield Case("paths", "paths/measure.py")
    yield Case("paths-tls", "paths/measure.py", ("--tls", "one_node", "one_client"))
    yield Case("overwrites", "table", ("suites.overwrites",))
    yield Case("one-commit", "table", ("suites.one_commit", "--work={work}"))


def analysis() -> Iterator[Case]:
    for name in ("analyses", "series", "writes", "imports", "attaching"):
        yield Case(name, "table", (f"analysis.{name}", "--dir={work}"))
    for size in ("small", "large"):
        yield Case(f"serving-{size}", "table", ("suites.serving", size, "--work={work}"))


def tiers() -> Iterator[Case]:
    for kib in (128, 1024, 4096):
        yield Case(f"disk-{kib}k", "suites.tier_reads", ("disk", f"--chunk-kib={kib}"))
    for archive in ("directory", "s3"):
        for kib in (128, 4096):
            flags = (archive, f"--chunk-kib={kib}", "--rounds=1")
            yield Case(f"{archive}-{kib}k", "suites.tier_reads", flags)
    yield Case("distant-s3", "suites.distant_s3")
    yield Case("distant-s3-beside-readers", "suites.distant_s3", ("--readers",))
    yield Case("large-cache", "paths/large_cache.py", ("--gib=68",))
    yield Case("million-chunks", "suites.large_index", (str(10**6),))
    yield Case("billion-chunks", "suites.large_index", (str(10**9),))
    for length in (1, 8, 32, 400):
        yield Case(f"chunks-of-{length}-steps", "suites.long_chunks", (str(length),))


SUITES = {
    suite.__name__.replace("_", "-"): suite
    for suite in (
        main_job,
        declared,
        prefetch,
        other_readers,
        thrash,
        hot_step,
        faults,
        overload,
        capacity,
        scale,
        paths,
        analysis,
        tiers,
    )
}
