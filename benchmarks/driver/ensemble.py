"""One client machine's share of an operational ensemble: members' ranks write, and readers follow.

Each member's ranks write whole fields of random bits in one collective write, which publishes the
step. Readers wait for the ensemble's step, read every field once between them, and check it.

Run `create` once, which stores the sizes and needs a new --name each time. Then run `write` on the
writers' machines and `read` on the readers', all with one --start, and each with its own --part of
the --parts of its kind. Keep what each prints, and give those files to `sum`. The machines' clocks
must agree. UPWELL_CLUSTER names the cluster. The defaults are the full size: 2 TB in a step.
"""

import argparse
import json
import multiprocessing
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass, fields
from functools import cache
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray
from support.command import Json

import upwell

FORK = multiprocessing.get_context("fork")
SHIFTS = 1 << 20  # Each field is another stretch of one pool of cells.
GRACE_S = 300  # How long a step may be late.


@dataclass(frozen=True)
class Sizes:
    members: int = 155
    ranks: int = 48  # Of each member.
    fields: int = 720  # Of each member and step.
    field_bytes: int = 17 << 20
    readers: int = 2880
    steps: int = 10
    window: int = 0  # How many steps are kept, if not all.

    @property
    def step_bytes(self) -> int:
        return self.members * self.fields * self.field_bytes


@cache
def pool_of(cells: int) -> NDArray[np.uint32]:
    return np.random.default_rng(1).integers(0, 2**32, cells + SHIFTS, dtype=np.uint32)


def field(sizes: Sizes, member: int, step: int, number: int) -> NDArray[np.uint32]:
    first = ((step * sizes.members + member) * sizes.fields + number) * 37 % SHIFTS
    cells = sizes.field_bytes // 4
    return pool_of(cells)[first : first + cells]


def array_name(name: str, member: int) -> str:
    return f"{name}/m{member:03}/fields"


def create(name: str, sizes: Sizes) -> None:
    cluster, cells = upwell.connect(), sizes.field_bytes // 4
    keys = [cluster.new_key() for _ in range(sizes.members)]
    group = cluster.create_group(name, attrs={"sizes": asdict(sizes), "keys": keys})
    for member in range(sizes.members):
        cluster.create_array(
            array_name(name, member),
            (sizes.steps, sizes.fields, cells),
            "float32",
            chunks=(1, 1, cells),
            dims=("time", "field", "cell"),
        )
    group.set_members("m*")
    if sizes.window:
        group.keep_history(None)
        group.retain(steps=sizes.window)


@dataclass(frozen=True)
class Run:
    name: str
    start: float  # As a Unix time.
    period_s: float  # A member that is late goes on at once.
    stagger_s: float  # Of the last member behind the first.
    sizes: Sizes
    keys: list[str]

    def now(self) -> float:
        return time.time() - self.start

    def write(self, cluster: Any, number: int) -> Iterator[Json]:
        sizes, (member, rank) = self.sizes, divmod(number, self.sizes.ranks)
        array = cluster[array_name(self.name, member)]
        steps = cluster.collective(key=self.keys[member], rank=rank, ranks=sizes.ranks)
        for step in range(sizes.steps):
            due = step * self.period_s + self.stagger_s * member / sizes.members
            time.sleep(max(0, due - self.now()))
            began = self.now()
            with steps.part() as part:
                for at in range(rank, sizes.fields, sizes.ranks):
                    part.write(array, (step, at), field(sizes, member, step, at).view("f4"))
                part.publish(array, step)
            steps.wait()
            yield {"step": step, "began": began, "saved": self.now()}

    def read(self, cluster: Any, number: int) -> Iterator[Json]:
        sizes, group = self.sizes, cluster[self.name]
        count = sizes.fields * sizes.members
        mine = range(count * number // sizes.readers, count * (number + 1) // sizes.readers)
        places = [divmod(index, sizes.members) for index in mine]  # A field, across members.
        arrays = {member: cluster[array_name(self.name, member)] for _, member in places}
        cells = np.empty(sizes.field_bytes // 4 if places else 0, "f4")
        for step in range(sizes.steps):
            group.wait(step, timeout=max(0, step * self.period_s - self.now()) + GRACE_S)
            woke, wrong = self.now(), 0
            for at, member in places:
                arrays[member].read((step, at), out=cells)
                wrong += not np.array_equal(cells.view("u4"), field(sizes, member, step, at))
            yield {"step": step, "woke": woke, "read": self.now(), "wrong": wrong}


Role = Callable[[Run, Any, int], Iterator[Json]]


def play(run: Run, role: Role, numbers: range, out: Any) -> None:
    """Each client is a thread of this process, and ends at its first failure."""
    reports: list[Json] = []

    def client(number: int) -> None:
        try:
            reports.extend(role(run, upwell.connect(), number))
        except Exception as error:  # Counted by `add_up`.
            reports.append({"error": repr(error)[:300]})

    threading.stack_size(1 << 20)
    with ThreadPoolExecutor(len(numbers)) as threads:
        list(threads.map(client, numbers))
    out.put(reports)


def play_all(run: Run, role: Role, numbers: range, processes: int) -> list[Json]:
    pool_of(run.sizes.field_bytes // 4)  # The processes share it.
    count, out = min(processes or len(numbers), len(numbers)), FORK.Queue()
    for i in range(count):
        FORK.Process(target=play, args=(run, role, numbers[i::count], out)).start()
    patience_s = max(0, -run.now()) + run.sizes.steps * (run.period_s + GRACE_S)
    return [report for _ in range(count) for report in out.get(timeout=patience_s)]


def add_up(sizes: Sizes, reports: list[Json]) -> Json:
    """Times are in seconds, for each step that all clients finished."""
    steps = []
    for step in range(sizes.steps):
        own = [report for report in reports if report.get("step") == step]
        if len(own) == sizes.members * sizes.ranks + sizes.readers:
            times = ("began", "saved", "woke", "read")
            steps.append({name: [r[name] for r in own if name in r] for name in times})
    errors = [report["error"] for report in reports if "error" in report]
    took_s = max(steps[-1]["read"]) - min(steps[0]["began"]) if steps else np.inf
    return {
        "whole_steps": len(steps),
        "failed": len(errors),
        "errors": sorted(set(errors))[:5],
        "wrong_fields": sum(report.get("wrong", 0) for report in reports),
        "gb_per_s": round(len(steps) * sizes.step_bytes / took_s / 1e9, 3),
        "write_s": [round(max(s["saved"]) - min(s["began"]), 3) for s in steps],
        "wake_s": [round(max(s["woke"]) - max(s["saved"]), 3) for s in steps],
        "read_s": [round(max(s["read"]) - max(s["saved"]), 3) for s in steps],
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("phase", choices=["create", "write", "read", "sum"])
    parser.add_argument("reports", type=Path, nargs="*", help="for sum: what the others printed")
    parser.add_argument("--name", default="ensemble", help="the group's")
    for size in fields(Sizes):
        flag = "--" + size.name.replace("_", "-")
        parser.add_argument(flag, type=int, default=size.default, help="for create (%(default)s)")
    parser.add_argument("--period", type=float, default=10, help="seconds; 0: as fast as it goes")
    parser.add_argument("--stagger", type=float, default=0, help="the last member's lag in seconds")
    parser.add_argument("--processes", type=int, default=0, help="0: one for each client")
    parser.add_argument("--part", type=int, default=0, help="this machine's number, from 0")
    parser.add_argument("--parts", type=int, default=1, help="how many machines have this phase")
    parser.add_argument("--start", type=float, default=time.time() + 20, help="as a Unix time")
    args = parser.parse_args()
    if args.phase == "create":
        create(args.name, Sizes(**{size.name: getattr(args, size.name) for size in fields(Sizes)}))
        return
    stored = upwell.connect()[args.name].attrs
    sizes = Sizes(**stored["sizes"])
    if args.phase == "sum":
        figures = add_up(sizes, [r for path in args.reports for r in json.loads(path.read_text())])
        print(json.dumps(figures))
        sys.exit(figures["wrong_fields"] > 0)
    run = Run(args.name, args.start, args.period, args.stagger, sizes, list(stored["keys"]))
    writes = args.phase == "write"
    everyone = range(sizes.members * sizes.ranks if writes else sizes.readers)
    mine = everyone[args.part :: args.parts]
    print(json.dumps(play_all(run, Run.write if writes else Run.read, mine, args.processes)))


if __name__ == "__main__":
    main()
