"""Runs many fresh sequences, one for each seed, and shrinks one finding of each kind.

PYTHONPATH=tests/python .venv/bin/python -m stateful FIRST_SEED COUNT --workers 4
"""

import argparse
import collections
import multiprocessing
import os
import queue
import sys
import tempfile
import time
import traceback
import warnings
from random import Random

import upwell
from stateful import operations
from stateful.c_client import CClient
from stateful.model import Finding
from stateful.world import World

PROGRESS_EVERY_S = 60


def sequence(seed):
    """Pairs of an operation and the seed of its own draws, so that any can be left out."""
    random = Random(seed)
    weights = operations.weights(random.sample(operations.THEMES, 2))
    names = random.choices(list(weights), list(weights.values()), k=operations.STEPS)
    return [(name, random.getrandbits(32)) for name in names]


def play(steps, *place):
    """Gives the world as it ended, and its finding or None."""
    world = World(*place)
    with world.cleanup:
        try:
            for name, seed in steps:
                operations.perform(world, name, Random(seed))
        except Finding as finding:
            return world, finding
        except Exception as error:
            return world, Finding(f"{type(error).__name__} in {name}", traceback.format_exc())
    return world, None


def shrink(steps, world, finding, *place):
    for index in reversed(range(len(steps))):
        fewer = steps[:index] + steps[index + 1 :]
        other_world, other = play(fewer, *place)
        if other and other.kind == finding.kind:
            steps, world, finding = fewer, other_world, other
    return world, finding


def work(seeds, address, options, shrunk, results):
    warnings.simplefilter("ignore")
    with tempfile.TemporaryDirectory() as scratch:
        place = upwell.connect(address), CClient(address), scratch
        for seed in seeds:
            if options.minutes and time.time() > options.began + 60 * options.minutes:
                break
            steps = [step for step in sequence(seed) if step[0] not in options.without]
            world, finding = play(steps, *place)
            outcomes, report = world.outcomes, None
            if finding and shrunk.setdefault(finding.kind, seed) == seed:
                if options.shrink:
                    world, finding = shrink(steps, world, finding, *place)
                lines = [f"seed {seed}: {finding.kind}", *world.story, f"=> {finding.detail}"]
                report = "\n    ".join(lines).replace(f"{world.root}/", "")
            results.put((seed, finding and finding.kind, report, outcomes))


def main():
    parser = argparse.ArgumentParser(prog="stateful", description=__doc__)
    parser.add_argument("first", type=int, help="the first seed")
    parser.add_argument("count", type=int, nargs="?", default=1)
    parser.add_argument("--workers", type=int, default=1, help="processes, which share one cluster")
    parser.add_argument("--minutes", type=float, help="begin no sequence after so long")
    parser.add_argument("--shrink", action=argparse.BooleanOptionalAction, default=True)
    parser.add_argument("--without", nargs="+", default=[], metavar="OPERATION")
    parser.add_argument("--calls", action="store_true", help="count the calls of each kind")
    options = parser.parse_args(namespace=argparse.Namespace(began=time.time()))
    seeds = range(options.first, options.first + options.count)
    found, calls, done = collections.defaultdict(list), collections.Counter(), 0

    def progress():
        failed, seconds = sum(map(len, found.values())), time.time() - options.began
        print(
            f"{done} sequences, {calls.total()} calls, {failed} findings, {seconds:.0f} s",
            flush=True,
        )
        return time.time()

    os.environ.setdefault("GOMAXPROCS", "1")  # With more, etcd takes half as much processor again.
    with multiprocessing.Manager() as manager, upwell.local_cluster(nodes=2, shards=4) as cluster:
        shared = cluster.address, options, manager.dict(), (results := manager.Queue())
        workers = [
            multiprocessing.Process(target=work, args=(seeds[index :: options.workers], *shared))
            for index in range(options.workers)
        ]
        for worker in workers:
            worker.start()
        told = time.time()
        while any(worker.is_alive() for worker in workers) or not results.empty():
            try:
                seed, kind, report, outcomes = results.get(timeout=0.5)
            except queue.Empty:
                continue
            done += 1
            calls.update(outcomes)
            if kind:
                found[kind].append(seed)
            if report:
                print(report, flush=True)
            if time.time() > told + PROGRESS_EVERY_S:
                told = progress()
    for kind in sorted({kind for kind, _ in calls}) if options.calls else ():
        print(f"{calls[kind, True]:8} accepted {calls[kind, False]:8} refused: {kind}")
    for kind, failed in sorted(found.items(), key=lambda pair: min(pair[1])):
        print(f"{len(failed):6} times, first at seed {min(failed)}: {kind}")
    progress()
    return 1 if found or any(worker.exitcode for worker in workers) else 0


if __name__ == "__main__":
    sys.exit(main())
