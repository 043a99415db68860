"""One sequence's corner of the cluster, and its model."""

import contextlib
import shutil
import subprocess
import tempfile
import uuid
from pathlib import Path

import numpy as np

import upwell
from stateful import checks
from stateful.c_client import Refused
from stateful.looking import Eyes
from stateful.model import DAILY, KEPT_BITS, LATS, Finding, Labels, Promise, Run, is_below
from stateful.undoing import Undoer
from upwell._local import NATIVE_COMMAND

REFUSALS = (upwell.Error, ValueError, IndexError, Refused)
NO_REFUSALS = (upwell.OutcomeUnknown, upwell.DataLoss, upwell.StorageError, upwell.NoSpace)


class World:
    def __init__(self, cluster, c_client, scratch):
        self.cluster, self.c = cluster, c_client
        self.root = f"world-{uuid.uuid4().hex[:8]}"
        self.scratch = Path(tempfile.mkdtemp(dir=scratch))
        self.cleanup = contextlib.ExitStack()
        self.cleanup.callback(shutil.rmtree, self.scratch)
        cluster.create_group(self.root)
        self.cleanup.callback(cluster.purge, self.root)
        self.cleanup.callback(cluster.delete, self.root)
        self.undoer = Undoer(self)
        self.eyes = Eyes(cluster)
        self.view, self.paths = self.eyes.look(self.root)
        self.labels = {}  # By value.
        self.nodes, self.deleted = [], []
        self.kept = {}  # Lists of what operations leave for later ones, such as backups.
        self.story = []  # Each call, with its outcome.
        self.outcomes = []  # The same in short: its kind, and whether it was accepted.

    @property
    def runs(self):
        return [node for node in self.nodes if isinstance(node, Run)]

    @property
    def folders(self):
        return [node for node in self.nodes if not isinstance(node, Run)]

    def at(self, path):
        return next((node for node in self.nodes if node.path == path), None)

    def run_of(self, path):
        return next((run for run in self.runs if is_below(path, run.path)), None)

    def folder_of(self, run):
        return self.at(run.path.rpartition("/")[0])

    def members(self, node):
        return [run for run in self.runs if is_below(run.path, node.path)]

    def variables(self, run):
        """Those along "time", by their paths in the run."""
        return {
            path.removeprefix(f"{run.path}/"): seen
            for path, seen in self.view.items()
            if is_below(path, run.path) and seen.name not in DAILY
        }

    def lead(self, run):
        return self.view[f"{run.path}/{run.own[0]}"]

    def published(self, run):
        """The steps that all the model's variables have published."""
        return set.intersection(*(self.view[f"{run.path}/{name}"].published for name in run.own))

    def forget(self, path):
        for node in [node for node in self.nodes if is_below(node.path, path)]:
            node.path = None
            self.nodes.remove(node)
            self.deleted.append(node)

    def cells(self, path, names, hours, lats=LATS, height=None, replaces=False):
        """New values for the variables of the run at `path`, and the `writes` that they make."""
        blocks, writes, height = {}, {}, height or self.at(path).height
        for name in names:
            blocks[name] = np.empty((len(hours), len(lats)))
            for step, place in np.ndindex(blocks[name].shape):
                value, hour, lat = len(self.labels) + 1.0, hours[step], lats[place]
                self.labels[value] = Labels(name.rpartition("/")[2], hour, lat, height)
                blocks[name][step, place] = writes[f"{path}/{name}", hour, lat] = value
            if not replaces and name in self.at(path).rounded:
                blocks[name] *= 1 + 2.0 ** -(KEPT_BITS + 5)
        return blocks, writes

    def command(self, *words):
        words = [NATIVE_COMMAND, *map(str, words), "--cluster", self.cluster.address]
        done = subprocess.run(words, capture_output=True, text=True)
        if done.returncode not in (0, 1, 2):
            raise Finding("a command crashed", f"{done.returncode}: {done.stderr}")
        if done.returncode:
            raise Refused(done.stderr.strip())

    def attempt(self, kind, detail, call, *, ordinary=False, then=None, **promised):
        """Makes the call and checks all that can be read. Gives whether it was accepted.

        `promised` makes a `Promise`. `then` brings the model up to date, if the call is accepted.
        """
        with self.doing(kind, detail):
            accepted = self.accepts(call, ordinary)
            before, paths = self.view, self.paths
            self.view, self.paths = self.eyes.look(self.root)
            self.undoer.follow(before, paths)
            for path, seen in self.view.items():
                checks.check_labels(self, path, seen)
            if accepted:
                if then:
                    then()
                self._settle(before, Promise(**promised))
            elif (before, paths) != (self.view, self.paths):
                changed = [p for p in paths | self.paths if before.get(p) != self.view.get(p)]
                raise Finding("a refusal changed something", changed or paths ^ self.paths)
        return accepted

    @contextlib.contextmanager
    def doing(self, kind, detail):
        """Notes an operation in the story, and names it in its findings."""
        self.story.append(f"{kind}: {detail}")
        self._kind = kind
        try:
            yield
        except Finding as finding:
            raise Finding(f"{finding.kind}, after {kind}", finding.detail) from finding

    def accepts(self, call, ordinary):
        try:
            call()
        except REFUSALS as error:
            self.story[-1] += f"  -> refused: {error}"
            if ordinary or isinstance(error, NO_REFUSALS):
                raise Finding("ordinary work failed", repr(error)) from error
            self.outcomes.append((self._kind, False))
            return False
        self.outcomes.append((self._kind, True))
        return True

    def _settle(self, before, promise):
        for run in checks.check_promise(self, before, self.view, self.paths, promise):
            self.story.append(f"({run.path} expired)")
            self.forget(run.path)
        for run in self.runs:
            for name, seen in self.variables(run).items():
                again = seen.published_hours - run.withdrawn_hours
                run.withdrawn -= {(name, hour) for hour in again}
                shown = {v for (step, _), v in seen.cells.items() if step in seen.published}
                run.withdrawn_values -= shown
                run.given_up -= shown
                run.ever_held.update(seen.cells.values())
