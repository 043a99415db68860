"""Runs many fresh sequences, one for each seed, and shrinks one finding of each kind.

PYTHONPATH=tests/python .venv/bin/python -m stateful SUITE FIRST_SEED COUNT --workers 4
"""

import argparse
import collections
import contextlib
import multiprocessing
import os
import queue
import sys
import tempfile
import time
import warnings

import upwell
from stateful import cells
from stateful.declared import bare_log, on_cluster
from stateful.playing import play, shrink
from stateful.readers import world as readers

PROGRESS_EVERY_S = 60
SUITES = {"cells": cells, "declared": on_cluster, "log": bare_log, "readers": readers}


def work(seeds, prepared, options, shrunk, results):
    warnings.simplefilter("ignore")
    suite = SUITES[options.suite]
    with (
        tempfile.TemporaryDirectory() as scratch,
        suite.worlds(scratch, *prepared) as new_world,
    ):
        for seed in seeds:
            if options.minutes and time.time() > options.began + 60 * options.minutes:
                break
            steps = (world := new_world()).sequence(seed)
            played = play(world, (step for step in steps if step[0] not in options.without))
            kind, report = played.finding and played.finding.kind, None
            if kind and shrunk.setdefault(kind, seed) == seed:
                shortest = shrink(new_world, played) if options.shrink else played
                report = shortest.report(seed)
            results.put((seed, kind, report, world.outcomes))


def main():
    parser = argparse.ArgumentParser(prog="stateful", description=__doc__)
    parser.add_argument("suite", choices=SUITES)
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
    with multiprocessing.Manager() as manager, contextlib.ExitStack() as stack:
        prepared = ()
        if prepare := getattr(SUITES[options.suite], "prepare", None):
            scratch = stack.enter_context(tempfile.TemporaryDirectory())
            prepared = prepare(stack.enter_context(upwell.local_cluster(2, shards=4)), scratch)
        shared = prepared, options, manager.dict(), (results := manager.Queue())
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
