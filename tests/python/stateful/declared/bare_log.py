"""The suite that makes its calls straight on the log's state machine, through log_driver.cpp.

It is many times as fast as the one on a cluster. It has no restores and no users, and it plans
appends itself. The other calls on groups go through the `GroupSteps` of the C++ interface.
"""

import contextlib
import json
import subprocess
from pathlib import Path

from stateful.declared.model import Commit
from stateful.declared.world import Facts, Refusal, World

DRIVER = Path(__file__).parents[4] / "build/tests/log_driver"


def _calls(catalog, name, path, *more):
    """Those of the driver."""
    if name == "edit":
        return [call for edit in (path, *more) for call in _calls(catalog, *edit)]
    if name == "append" and catalog.cover(path, catalog.dim(path)):
        calls = []
        for one in Commit(catalog).given(path, more[1]):
            start, stop = catalog.arrays[one].length, catalog.arrays[one].length + more[0]
            calls += [("resize", one, stop), ("write", one, start, stop)]
            calls += [("publish", one, step) for step in range(start, stop)]
        return calls
    match name, more:
        case "create_group", _:
            more = [{"upwell:steps": more[0]} if any(more) else {}]
        case "set_members", _:
            more = [more]
        case "set_cycles", (form, steps, members, count):
            more = form or "", steps or 0, members, count or 0
        case "retain" | "retain_cycles", (None,):
            more = [0]
        case "write", (step,):
            more = step, step + 1
    return [(name, path, *more)]


class Store:
    def __init__(self, driver):
        self.driver = driver
        self._send([])

    def _send(self, calls):
        print(json.dumps(calls), file=self.driver.stdin, flush=True)
        self.reply = json.loads(self.driver.stdout.readline())

    def call(self, catalog, name, arguments, is_restricted):
        self._send(_calls(catalog, name, *arguments))
        if "refusal" in self.reply:
            raise Refusal(self.reply["refusal"])
        return self.reply.get("answer")

    def look(self, root):
        arrays = self.reply["arrays"]
        return self.reply["groups"], {path: Facts(*facts) for path, facts in arrays.items()}


@contextlib.contextmanager
def worlds(scratch):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(DRIVER, **pipes) as driver:
        yield lambda: World(Store(driver), "world")
